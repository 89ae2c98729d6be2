# Benching a leader for one failed block is not worth its risk

**Topic.** Consensus and the pacemaker.

**Decision.** A leader is still benched after two lost turns. We tried benching it for one block that came in time and failed while every other replica was heard, and left that out.

**Status.** In force. The rule that lost is in d2b4e8b6, behind the switch `quick`.

**Key numbers.** By itself it takes 40 to 56 ms off p99 in short runs beside liars. Beside [shorter timeouts](shorter-timeouts-between-sites.md) it takes off 4 to 15.

## The problem

Since [skipping takes allies](skipping-takes-allies.md), a liar wastes two turns before its first spell on the bench, and each cost its shard up to 320 ms.

## Options

These are mean p99s in ms, with the commands and seeds of [the other entry](shorter-timeouts-between-sites.md#options).

| | Liars | Colluders | Colluders in seven regions |
|---|--:|--:|--:|
| Neither | 233 | 282 | 557 |
| The quicker bench | 193 | 236 | 501 |
| Shorter timeouts | 194 | 227 | 430 |
| Both | 190 | 212 | 419 |

## Why not

- **Cheaper lost views gain as much,** and they need no judgement of who is to blame.
- **A liar can avoid it.** If its partner says nothing for two views, not every replica has been heard. The lab's liars do not know that, so the figures overstate the gain.
- **Liars could turn it on a correct leader.** They abstain while one correct replica has just stalled, and that replica still counts as heard. This was a cause of [T65](../bugs/t65-liars-that-hold-out.md).
  By our reading, that bug's test would fail under the rule. We did not run the test, or build this attack.

We also tried asking that two other followers had voted for the block, which would answer that test. Its p99 on four seeds of colluders was 308 ms, as without the rule, since the colluders' first blocks get no votes at all.
