# Bugs of 0.2.0 that have had no attempt yet

**Finding.** Independent tests, by a language model, found these on real processes. Each gets a file of its own with its fix.

**Status.** Open, with no marked test.

| Id | How it shows | Cause |
|---|---|---|
| T41 | [A surge to 120,000 a second](runs/the-main-job-in-format-2.md) waited 10.9 s | Untraced. It takes a whole machine. [One later run](runs/the-ten-seconds.md#surges) did not show it |
