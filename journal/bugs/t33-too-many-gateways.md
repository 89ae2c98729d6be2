# T33. Gateways and replicas that share too little CPU take over 10 s

**Status.** Open.

**This is open.** Its marked test is `gateways_and_replicas_that_share_too_little_cpu_answer_or_refuse_every_call_in_time`, which holds 28 replicas and 40 gateways to one core. It showed in ten runs of ten, with longest waits of 16 to 26 s.

**How it showed.** 400 gateways and 280 replicas on 32 cores were offered 50,000 transfers a second. [A third failed, and waits reached 22.8 s](../runs/cost-and-faults-in-format-2.md#through-400-gateways). No answer was wrong.

**Cause.** They would need about 45 cores. Shards fall to two or three blocks a second, and what they have admitted is not finished in time. Where a late transfer spends its time was not traced.

**What changed.** [Gateways and relays now wait longer for a shard that has slowed down](../decisions/patience-follows-the-beat.md). With that, one run at 30,000 a second had a longest wait of 7.3 s.
Two variants that were run at 50,000 had waits of 17 and 18 s. The code that was kept was not run at that rate.

**Since then.** With [the work on speed](../runs/the-busy-cases-after-the-work-on-speed.md), 400 gateways on 32 cores failed no transfer in three runs, and the longest wait was 2.5 s. The marked test has about a quarter as much CPU for each transfer, and its result was not looked at again.
