# L15: the gauge of missing history read 0 for segments that a store had lost

**Status.** Fixed.

**How it showed.** A store lost one old segment. A replica with a new disk believed `verified/INDEX`, and reported that it lacked nothing. That is the operator's signal to replace the next disk, which may have the last copy.
A running replica did not notice either.

**Cause.** Only a read found a segment gone, and a pass of the scrub can take as long as the archive is old.

**Fix.** A replica [lists its store](../../crates/archive/src/history/roll_call.rs), a folder of a thousand segments at a time, and reads whatever should be there and is not listed. Every 30 s it lists the newest
folder, and one older folder in turn. When it takes the store's word, the gauge stays at 1 or more until it has listed the newest 65,536 of those segments. By default no peer's disk has older ones.

**Tests.** `losses::a_new_disk_never_reports_nothing_missing_while_its_store_lacks_what_it_claims`, and `losses::what_nobody_reads_is_missed_within_a_minute_however_slow_the_scrub`.

**What the first fix missed.** A list of a folder was the one operation that took a thread outside the store's [ration](../../crates/archive/src/store/rationed.rs), since nothing had ever given up on one.
On a mount that hangs, each roll call now left a thread blocked for good. By the pauses in the code, the 32 threads that the history has for the replica's own disk were gone within half an hour, and with them its files and its snapshots.
Lists now wait for a place too. `rationed::tests::lists_that_were_given_up_take_no_more_than_the_ration` failed before. No real mount was left hanging for that long.

**What is left.** An object that is there and spoiled is still found only by a read or by the scrub. A loss in an old folder waits for that folder's turn.

**Cost.** Two lists every 30 s for each replica, and up to 67 before a new disk reports that it lacks nothing.
