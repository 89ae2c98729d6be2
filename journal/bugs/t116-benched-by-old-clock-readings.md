# T116: a replica that had just started benched a correct leader

**Status.** Fixed.

**Found by** a language model, while it profiled restarts. It cost time, and no answer was wrong.

**How it showed.** In healthy networks of 70 replicas on four cores, two to five replicas logged that a leader wastes its turns, in the first views after the start. Each would oppose that leader for a minute.
The bug is in 11b315cc too. [The quicker start](../decisions/what-liars-and-restarts-cost.md) seems to have made it commoner: five runs had 22 benchings of all kinds, against 7.

**Cause.** A replica's links are open while it loads its state, so its peers' readings of their clocks can wait for most of a second. It then takes them for new, finds its own clock to be ahead of their median, and goes by that median.
A block with a true date then seemed to put the date ahead, and one such turn benches its leader.

**Fix.** A date counts as ahead only if it is ahead of the replica's own clock too.

**Cost.** A replica whose own clock is far ahead does not blame a leader that dates its blocks less far ahead. Its correct peers still do.

**Test.** `old_readings_of_peers_clocks_bench_only_a_leader_whose_date_is_truly_ahead`. On real processes, four starts of ten shards had 3, 5, 2 and 4 such benchings without the fix, and none with it, taken in turn.

**Left.** Until fresh readings come, such a replica still goes by the old median when it dates a block of its own.
