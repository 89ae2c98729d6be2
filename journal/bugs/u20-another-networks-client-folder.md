# U20. Another network's `client/` made reads time out

**Status.** Fixed.

**Found by** an independent test, by a language model, from [another's lead](../decisions/leads-about-operating.md). With a `client/` folder that was copied to a successor, `balance` exited 3, "shard 1 gave no verified answer in time": 2 of 2 runs of [the script](../scripts/leads/copied-client-folder-stops-reads.sh).

**Cause.** `heights.json` does not say whose blocks it counts, so every answer of the younger network seemed stale.

**Fix.** `client/network-id` is written before the first heights. A command or a console refuses a folder with another id at once, and says to move it away.
Dropping any height whose header does not verify would need no file, but damage would then silently allow a stale read.

**Test.** `openings::a_client_folder_of_another_network_is_refused_by_name`.

**Cost.** One more file, which 0.2.0 passes over. A folder that only 0.2.0 has used lacks it, and still times out if it is copied.

An independent test, by a language model, reran the script, which passed, and 0.2.0's command still read in such a folder. An emptied `network-id` is refused as another network's.
