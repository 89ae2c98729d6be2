# W167. An emptied shard spoiled the closing files, and the advice paid a key twice

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A network's last payment was on a shard whose cooperatives then moved away. `deploy plan` refused the export's two files as "not of the same export", and advised `--without-once-keys`.
With that flag the successor opened before the emptied shard's last ids, and a dated key paid 700 a second time.

**Cause.** Each line of `closing.csv` had its own shard's time, and a plan takes the latest. A shard without accounts has no line. `once-keys.txt` had the latest time of all shards.

**Fix.** Every line has the whole network's time. That time is also no earlier than the network's own opening, so a successor that has decided nothing passes its predecessor's time on.

Files that release 0.3.0 exported may still be all that an operator has. So `--without-once-keys` still takes the time from a sound `once-keys.txt` beside the balances.

Letting the plan accept keys that are later than their balances would have been shorter. But it would no longer notice two files of different exports, and a `closing.csv` on its own would still be wrong.

**Cost.** The time is known only after the last shard has been read, so the export writes the CSV's lines twice. Its memory is unchanged. Whoever lowers the times by hand must now also move `once-keys.txt` away.

**Test.** `a_successor_opens_after_the_last_payment_of_a_shard_that_a_move_has_emptied` failed without the fix.
