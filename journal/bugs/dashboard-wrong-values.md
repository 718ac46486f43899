# Wrong values in the dashboard

A trial of 0.4.0 in Chromium, by a model acting as an administrator, found five kinds of wrong values.

## Numbers

`50k` was saved as 50, and `10.000` as 10. `<input type="number">` drops the keys that it rejects, and reads a point as a decimal
separator. The tests had used Playwright's `fill`, which bypasses that filter; the new ones type and paste.

| Option | Result |
| --- | --- |
| Interpret `k`, `M` and the locale's separators | Rejected. The browser's locale is not that of a pasted text, so `10,000` stays a guess. |
| A text field that takes digits, and groupings that have one meaning in every locale | Chosen. Everything else is an error that quotes the text. |

`maxlength` was the same fault for names: it shortened a pasted one. The wrong guess was that the command line is safe because
Python's `int` is strict. Typer 0.37 converts with Pydantic, which reads `10.000` as 10. The options for limits, whose values have
thousands, now pass `parser=int`. Ports, seeds and the synthetic model's sizes still use Typer's conversion.

## Slow requests

One dialog element served every key, so a late result closed it, or wrote an error into it, after it had been opened for another key.

| Option | Result |
| --- | --- |
| Keep the dialog open during a save | Not built. It blocks the page for up to 15 s, and a second Escape closes a modal dialog regardless. |
| An element for each opening, and a queue of dialogs | Chosen. A late result can reach only its own element, or its own notice. |

The same reading found more: a late secret replaced one that had not been copied, a success replaced another operation's error, an old
list replaced a saved value, and a slow sign-in replaced a later one. After a lost response, a field that was changed back counted as
unchanged, and was not sent.

## Characters in answers

0.4.0 had already narrowed the rule for emphasis once. No rule separates `a **b c** d` from `x **2 + y** 2`, so delimiters now stay, in
grey. The invariant is that the element's text equals the answer. A test checks it on every prefix of 500 random texts. The cost is
visible asterisks and fences.

## Outages

The charts began at the first token, and derived their bands from the visible samples. That also hid an outage older than ten minutes,
and a gap that began before the window. The gateway now logs outages, and both the bands and a table come from that log. A stopped
pipeline among several, and requests without any token for 10 s, no longer show "Ready".

Left open: the log is in memory, so after a restart the page can only say when its record begins, and an outage between two samples,
which are a second apart, is missed.

## Estimates

"The load changed to 6 streams" was a recent peak of running and waiting requests. "joined" was also said of every desktop after a
change of leader, and "The measured speeds changed" was the default for any move without a recent event. Only the words changed.
