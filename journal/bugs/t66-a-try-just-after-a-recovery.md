# T66. A move's try just after a slow recovery can break the 10 s

**Status.** Fixed in format 4. Format 3 keeps the delay, since its ledger is frozen.

**Found** by `tallyport-lab sim --amendments --moves --ground distant --seed 820014`, at 4d12fb4fa, as one of 32 such seeds. The seed passes on later commits, which fixed nothing of it.

**How it shows.** Sites are 200 ms apart. A shard has its quorum back at 7.4 s after a power cut. With one dead replica and one liar, it makes its first block at 11.5 s and takes its first requests at 14.5 s.
A move that was signed at 2.5 s is executed at about 16.7 s. One transfer from before the outage has no certificate at 17.4 s.

Seed 860029 at 693963a6a, one of 60, is alike. The source makes no block from 8.7 to 13.4 s, executes the move at 16.6 s, and the destination takes requests from 18.8 s. A transfer of 10.4 s has no certificate at 20.7 s.

**Cause.** This is from the traces' times, and neither transfer was followed. The source begins a try as soon as every stream keeps up, which is just when the transfers that waited for the outage have the least time left.

**The wrong guess that kept it open.** This entry used to say that a ledger cannot tell its own outage from a time without requests, since neither makes blocks.
But an idle shard makes a block in each heartbeat, which is a second at most. A longer step of its clock is an outage.

**Fix.** Format 4 already had a rest after a handover, in `rested_ms`. A shard now also rests for 5 s after a step of 4 s or more, and after any of its streams has been silent for as long.
By then a client has had each waiting transfer started or cancelled. A shard that rests begins no try. It ends a first try, its own or another's, as it does for a fence or a date.
Declining matters because a source that owes a stalled shard nothing never notices that outage. No state or message is new.

**A first version let liars put a move off for ever.** It took a step of `silence_limit_ms` for an outage, and let a resting shard decline every try.
In seed 11 of `sim --amendments --moves --reservations --once-keys` liars dated their blocks 2.5 s ahead, some shard was always resting, and a move took 50 s.
So the step is now beyond what a false date gives, and only a first try is declined. `another_shard_whose_outages_recur_puts_a_move_off_only_once` tests that.

The model of moves let a shard decline only for a fence. It now lets any shard decline at any time before it has answered, and finds no harm.

**Tests.** `no_move_holds_back_a_transfer_that_has_waited_through_an_outage` and the two after it, in which the source does not notice the outage, or has it itself.
Seeds make a poor test here: any change of timing gives other runs, and none of the seeds 870000 to 870119 failed at 61b9ab97, where the longest wait was 9,883 ms.
Nine of the ledger's scripts and the harness's `commit_move` had let seconds or days pass without a block before a move. They now make blocks meanwhile.

**Cost.** A move begins up to 5 s later after an outage, or after a leap of the date. Outages that the source notices every few seconds put it off for as long as they last.
A declined try still holds the cooperative's transfers at the source, for two hops between shards. The delay was never a wrong answer.
