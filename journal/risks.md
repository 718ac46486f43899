# Telling the administrator what is at risk

## Problem

The page was green while layers had one copy, said "streams pause" of a desktop without which the model does not
fit, and showed "keep it on" for ever for a drain that could not finish. Each client derived its own words from
`survives_loss`, which says only whether a replay is needed.

## Where risks are computed

| Option | Result |
| --- | --- |
| In the page | `status` and the metrics would each need the same logic again. |
| In each leader | It knows one pipeline, but another pipeline's desktops or a spare one may hold the model. |
| In the coordinator, on the assembled status | Chosen: `coordinator/risks.py`. It runs only when a status is requested. |

Whether the pool survives a loss is a bisection over memory for each node. Nodes are tried from the largest, and the
first that can be spared ends the search, so a large pool costs one bisection.

A diagnosis has one message and two remedies, since the page has buttons where a terminal has commands. Mapping
causes to texts in the page lost: one outage can combine several causes, and has only the first one's name.

## The history after a restart

A recovery's reason was fixed when the failure was seen, but stored at the cutover. After a restart of the pool that
cutover happens because the worker is back, and the history said "is unreachable". The reason is now worded then.

## Deleted layer files

A coordinator converts the missing layers again at its start. It does not while it runs, since the files were
probably deleted to free the disk; the status then names them.
