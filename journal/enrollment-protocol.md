# The enrollment protocol

## Problem

`security/rpc.py` and `coordinator/rpc_server.py` are a second framed protocol beside the transport,
of about 200 lines. It carries enrollment, renewal, etcd member reports and local commands.

## Options

| Option | Result |
| --- | --- |
| The transport | Not built. It requires a client certificate and an equal protocol version, and an enrolling node has neither. Optional certificates would weaken the listener that carries prompts. |
| aiohttp | Not built. Importing it adds 11 MB to a worker's 53 MB (one measurement). The token's secret may be sent only after the peer has proved a coordinator's role, which needs a connector subclass. |
| Keep it | Chosen. |

Either replacement would also break the exchange with 0.1.0. Because this protocol is unchanged, a
worker of either release enrolls with a coordinator of the other, and is then refused by name and
version in both logs. With HTTP, it would retry forever on an unreadable frame.

## Names

A node's name was its host name at each start, so a renamed host lost its enrollment, and a second
host of one name was refused. Now the certificate is the source, and the host name is only the
proposal at the first enrollment. A random suffix on every name was rejected, because
`layerpool drain HOST` should keep working. A suffix only while the namesake is connected was
rejected too: the two would collide when it is switched on again. The cost is that a reinstalled
desktop becomes `HOST-2` unless it passes `--name`.
