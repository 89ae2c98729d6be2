# W132. The console's panels grew old

**Status.** Fixed.

**Found by** an independent test, by a language model, in a browser.

| What it showed | Cause | Fix |
|---|---|---|
| A path said "in flight" long after the commit. | It was asked for once. | Any answer that can still change shows its time, and is asked for again. |
| A reloaded tab never checked an unsettled transfer. | Only a failed sending began the lookups. | Each transfer that a tab lists is looked up. |
| After a pause of 8 s, four healthy shards were "stalled" for 3 s. | The questions of a pulse ran out of time while the console was stopped. | The console notices its own pause, and takes new pulses. |

A transfer that is not found, or a reservation that is open, may stay so for days, and each lookup can search history. So those pauses double from 5 s to 60 s, and a hidden tab asks nothing.
A hidden tab also says that it has no news, so that its title and its first moment do not pass for a healthy network.

## The pause

Our first guess was that nobody had looked for 8 s, as with a hidden tab. Three such idle times gave no stall. Nor did two stops of the process 0.9 s after a picture, since the pulse had been answered by then. The stop must come while the questions are open.

| Option | Verdict |
|---|---|
| Drop a failed pulse that is collected late | A page collects one up to 3 s late while replicas are down, and would then wait 5 s and say "no news" during every real stall. |
| Drop it after any gap between readers | A scrape every 5 s would time out during every real stall. |
| **A tick every 250 ms, in which a gap of 1.5 s counts as a pause** | Chosen. It tells the console's pause from its readers'. |

The idle times showed the opposite fault: two of the three were answered at once, from a pulse that had been asked for 8 s before. A watch awaited a taking that was under way without asking how old it was.
So the first picture, scrape or `/readyz` after an idle time of any length could call a stalled shard alive. The watch now takes another.

## Smaller faults of the page

A dated key was refused as "not a UUID", and is now followed by the id that it makes. The form is emptied when an outcome is unknown, so that a second click cannot pay twice, and now gets its legs back if that turns out to be an abort. An empty field is named by its row, and gets the focus.

**Tests.** `test_pauses.py`, and in `test_later.py` the path, the reloaded tab, the hidden tab and the legs.
