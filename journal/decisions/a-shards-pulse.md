# A shard is up if three leaders make new final blocks

**Topic.** Commands and operations.

**Decision.** A health check asks each replica for the next block that it proposes and that becomes final. Three certified
answers from three leaders are the shard's *pulse*: one of the three is correct, so the shard would decide a request. `status`,
`dev`, the rolling restart, the gateway's `/readyz`, the console and the alerts all use it. A replica's own `/readyz` counts the
leaders of the blocks that it has just applied, on its monotonic clock.

**Status.** In force. A leader that its peers skip now [gets a turn more rarely](a-bench-for-poor-leaders.md) than is said
below, so a restart [also counts a replica that is heard to vote](tests-that-failed-now-and-then.md#a-new-shards-first-leaders-were-benched).

**Key numbers.** Before, two kinds of halt deceived all five health checks that were tried. The pulse makes `status` about 0.6 s
slower, and calls a shard stalled after 5 s.

## The problem

We called a shard up if five replicas said that they voted, and in places if its latest block had a recent date. Two halts passed those checks: one caused by [wrong clocks](dates-that-step-back.md), and one by [liars after a restart](rejoining-among-liars.md).
A block
dated a month ahead looked recent for a month, and two liars' empty blocks really were recent. [The tests](../../crates/cli/tests/end_to_end/halts.rs)
play both symptoms with six faulty replicas. Each symptom deceived all five health checks that the tests try.

## The options

| Evidence | Fails because |
|---|---|
| The count of decisions grows | An idle shard is healthy |
| The height grows | Liars' empty blocks |
| A real transfer | The auditor and operators have no account, and it would fill history |
| The asker's nonce in a final block | Liars can carry nonces and drop requests. Proving one input without showing the others also needs a new block format |
| **New final blocks of f + 1 leaders** | |

We first designed the nonce, under a Merkle root of its own, and then saw that it would need three leaders as well. With three leaders the nonce adds nothing.
One of the three is correct, and that one answers only with a block that it planned after the question. So the highest of the three blocks is newer than anything that was final before,
which is also what a gateway needs when it starts. The format of blocks does not change, and an idle shard makes no extra blocks.

## The price

- An idle shard makes a block every 200 ms, so `status` takes about 0.6 s longer. It takes 5 s to call a shard stalled if three or more of its replicas can be reached.
- The console and the gateway keep the latest result for some seconds, so they are that much later to notice.
- A restart waits until each of the other six has led. One that its peers are [passing over](waiting-for-leaders.md) gets a turn in 16 rounds, or 22 s when idle.
- A pulse shows that a correct leader's blocks become final. It does not show that other shards can reach this one: `ShardNotTakingBatches` does.

`/healthz` still says only that a process answers, since a supervisor restarts whatever fails it. `deploy probe` still measures only distance and versions, and needs no key.

## Clocks

A pulse depends on no date, but it carries a fresh one. `status` and the console compare that, and each replica's word for its clock, with their own. A shard whose
date is over 10 s away has a pulse, and yet would defer or expire the asker's requests. So `status` calls it serving, names it, and exits 1.
