# H31. Replicas that have missed two changes of seat may never catch up

**This is open.** `tallyport-lab sim --amendments --seed 944417` fails at `ea61109e`. The marked test is `replicas_that_missed_two_terms_catch_up_though_their_shard_needs_them`, in [simulator.rs](../crates/lab/tests/simulator.rs).

| Simulated time | Shard 0 |
|---|---|
| 4.3 to 7.2 s | It is paused, while the other shards execute changes of its seats |
| 7.4 and 7.6 s | Heights 23 and 25 each end a term. Seats 6 and 5 go to nominees that are still at height 21, like replica 2 |
| 9.2 s | All of its machines lose power |
| From 11.7 s | Four replicas vote. At 30 s the other three are still asking for blocks and for snapshots, and peers are still sending both |
| 81 s | The run is ended, with no block after height 25 |

No check of safety failed.

## The cause

This comes from the trace and the code, and no fix has confirmed it. A replica that catches up refuses a certificate with three retired signers, and it counts them by the latest epoch that it has heard of.
The other shards had reached epoch 7, which retires seats 3 to 6, while shard 0 had only begun epoch 4. So the shard's true tip counted as forgeable, and no later block could be made without the replicas that refused it.

It takes three changes of one shard's seats beyond that shard's last final block. Waiting for each change to take effect before passing the next avoids it.

## What was done

The refusal guards against stolen retired keys, so it cannot simply go. `tallyport amend` now holds a `Seat` back until the shard has a final block in its latest term (`a_stalled_shard_gets_no_second_new_seat`).
Replicas do not enforce that, so the halt is left for a council that submits by other means, as the simulator's does.

Believing such a header once three present holders have sent it, as a client does, was not built. In this seed only two present holders had it.

The same refusal kept a resumed shard's empty replicas from taking the backup's state, all of whose signers are retired. The block that a resume names is now exempt.
