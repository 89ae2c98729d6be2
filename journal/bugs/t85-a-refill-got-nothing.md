# T85: a refill of history got nothing over a shared line

**Status.** Open in part. The refill now ends, but takes twice the time that the finder's script allows.

**Found by** an independent test, by a language model.

**How it showed.** A machine with six replicas and 10 Mbit/s got a new store. After 80 s and 100 MB it had no segment, and its replicas were 400 blocks behind.

**Cause.** Each replica dropped an answer of 256 KiB that took over 1 s, and asked the next peer.

**Fix.** An answer that is arriving is awaited for longer, by twice what answers usually take. The machine now gets 35 segments in 153 s. Its replicas are up to 100 blocks behind for the first 20 s, and then under 30. The finder's script allows 75 s, and so still fails. It counted 1 MiB for a segment, but on a wide line the refill carries 59 MB, which is 47 s of this line with nothing else on it. See [the decision](../decisions/a-window-for-long-answers.md).

**Cost.** A liar that trickles can hold a refill's question for 1.5 s, or up to 13 s on a line that is slow for all.

**Test.** None of its own, besides those of the window. The seeds of `--ground narrow` refill history.
