# T66. A move's try just after a slow recovery can break the 10 s

**Status.** Open.

**Found** by `tallyport-lab sim --amendments --moves --ground distant --seed 820014`, at 4d12fb4fa, as one of 32 such seeds. The seed passes on later commits, which fixed nothing of it.

**How it shows.** Sites are 200 ms apart. A shard has its quorum back at 7.4 s after a power cut. With one dead replica and one liar, it makes its first block at 11.5 s and takes its first requests at 14.5 s.
A move that was signed at 2.5 s is executed at about 16.7 s. One transfer from before the outage has no certificate at 17.4 s.

Seed 860029 at 693963a6a, one of 60, is alike. The source makes no block from 8.7 to 13.4 s, executes the move at 16.6 s, and the destination takes requests from 18.8 s. A transfer of 10.4 s has no certificate at 20.7 s.

**Cause.** This is from the traces' times, and neither transfer was followed. The source begins a try as soon as every stream keeps up, which is just when the transfers that waited for the outage have the least time left.

**Cost.** It is a delay, and no wrong answer.

**Test.** `no_move_holds_back_a_transfer_that_has_waited_through_an_outage` scripts that cause on ledgers, and is marked. Its twin without the move passes. It shows the hold, and not the 10 s.
Seeds make a poor test here: any change of timing gives other runs, and none of the seeds 870000 to 870119 failed at 61b9ab97, where the longest wait was 9,883 ms.

**Not fixed.** The source could rest after any stream's silence, as it does after a failed try. But in both seeds the source itself had been down, and a ledger cannot tell its own outage from a time without requests: neither makes blocks.
So either every move on a quiet network would wait 10 s, or the replicas would need a rule of their own about when to propose a try, which a liar need not keep. Under outages that recur, such a rest could also put a move off for ever.
That is a change to the model-checked pause for a rare delay, and was left.
