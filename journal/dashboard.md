# The dashboard

## Problem

The page of 0.1.0 only displayed, and misled in outages: it kept a green "ready" without a coordinator,
drew a slope across a 25 s outage, and showed layers 0 to 3 and 9 to 15 as "0-15". It rebuilt all
rows every second, which cleared the selection, and would have removed a button under the pointer.

## Updating the page

`pytest -s tests/dashboard/measure_refresh.py` has 300 nodes, 18 pipelines and 80 layers, and changes
every node's speed and memory each second. Two runs each, on a shared machine with a load of 28:

| Option | Main-thread CPU for a refresh | Longest task |
| --- | --- | --- |
| Rebuild all rows, with an element for each layer (0.1.0) | 595 and 610 ms | 166 and 181 ms |
| Update in place, with an element for each range of layers | 154 and 154 ms | 95 and 73 ms |

The two changes were not measured apart. A library such as Preact would do the same as `dom.js`, but
must be copied into the repository or built, since the page loads nothing from other hosts.

Moving an element clears its selection and focus, so a row that has either stays in place, and the others move
around it.

## The row under the pointer

In 0.2.0 rows were grouped by pipeline and sorted by their first layer. Taking a desktop out reordered them, and a
late "Put back" took out another one.

| Option | Result |
| --- | --- |
| Confirm each action | Stops the wrong action, but the row still has to be found again. |
| Freeze the order while the pointer is over the table | The rows jump when it leaves, and touch screens have no pointer. |
| Sort by name, with the pipelines in a table of their own | Chosen. It loses the staircase of layers, which desktops with several stages no longer form. |

Sorting was not enough: a banner that appears above, or a row that gains a second line, moves every button by more
than its height. `scroll_anchor.js` therefore scrolls by the displacement of the hovered button.

Send and Stop first had `disabled`. The second click of a double click then hit a disabled button, which drops the
focus, so they have `aria-disabled`.

## Firefox

Playwright 1.66 can start Debian's Firefox ESR 153, but fails at `emulation.setMediaFeaturesOverride`, which that
version lacks. The test needs four WebDriver BiDi commands, and sends them itself.

## Outages

- Data counts as stale after 3 s, but the request continues for 15 s. One timeout for both would either
  show a frozen coordinator as ready for long, or never load the page over a slow link.
- A line is interrupted where samples are more than 3 s apart, and the period is shaded. Each sample
  records whether the pool served, so an outage without any token gap is visible in the gap chart.
- Samples are kept by gateway. Behind a proxy, successive requests reach different coordinators, and
  one series would alternate between their histories.
- The pool's rate first treated a restarted leader's counter as no progress, and drew zero for two
  seconds while tokens flowed. It is now unknown for that time.

The page talks only to the coordinator that served it. Following a failover by itself would need
cross-origin admin routes and the other coordinators' certificates; the documented proxy does it instead.
