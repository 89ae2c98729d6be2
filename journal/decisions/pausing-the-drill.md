# The drill's 20 and 70 violations fit a stall of ten seconds

**Topic.** Testing and measuring.

**Status.** Record.

**Finding.** A pause of about 10 s gives that many violations, and all are `late`. None of twelve pauses, of up to 65 s, showed a false answer. The first 20 were not kept, so this is evidence and no proof.

**The problem.** `a_new_gateway_has_the_whole_past…` [once had 20 and 70 violations](tests-that-failed-now-and-then.md) on a busy machine. The 70 were late transfers. Sixteen plain reruns had none.

## What can come in dozens

| Kind | How many, by reading the checker | Can a stall alone cause it? |
|---|---|---|
| `late` | One for each transfer that waits over 10 s, of 200 a second | Yes |
| `wrong_answer` | One for each lookup or receipt of the past. 64 are asked at once, and the drill stops at 100 | Yes, from 30 s, since no answer counts as a wrong one |
| `wrong_feed` | One for each entry or account. A feed that stops gives thousands | Yes, from 60 s |
| `not_recovered` | One for each restart, of about 30 | Yes, from 30 s |
| `two_outcomes`, `uncertified`, `wrong_read`, `stale_read`, `false_decline`, and those of balances | One for each transfer, read or account | No |

A `late` that says "never paid while its key was new" would also be a wrong answer.

## The pauses

Each row is one run of [`pause-the-drill.py`](../scripts/core/pause-the-drill.py), with `amnesia`, three at a time on four busy cores. The checker is not told of the pause.

| Paused | When | For, s | `late` | Others |
|---|---|--:|--:|---|
| The gateway | 3 s before it is killed | Until then | 0 | |
| The replicas | As the new gateway starts | 6 | 0 | |
| Every process | 1 s before the gateway is killed | 10 | **18** | |
| The lab | 1 s after the new gateway starts | 11 | **75** | |
| The new gateway | 0.5 s after it starts | 10 | 115 | |
| The replicas | While no gateway runs | 10 | 179 | |
| The replicas | 2 s before the gateway is killed | 15 | 894 | |
| The lab | 2 s after the new gateway starts | 35 | 46 | |
| The new gateway | 1.5 s after it starts | 35 | 787 | |
| The replicas | 1 s after the new gateway starts | 35 | 2,632 | 2 `not_recovered` |
| The new gateway | 0.3 s after it starts | 65 | 790 | 4,399 `wrong_feed` |
| Every process | 1.5 s after the new gateway starts | 65 | 55 | 38 `wrong_answer`, 4,325 `wrong_feed` |

A report describes ten violations of each kind, and only those were read. Every such `wrong_answer` was a receipt that got no answer in 30 s. Both feeds were given up at entry 0, after 60 s of silence, which leaves every entry missing.
No such `late` was a "never paid". No pause gave a kind of the last row of the first table.

## The test

It printed the whole report when it failed, and now lists the violations first. It still allows none, so a machine that stalls for 10 s fails it.

It also needed ten turnovers of history within 48 s, which is a speed. They took 32 to 41 s in runs that were paused only later. A run that has no violation and too few turnovers is now followed by one of 150 s, which must have them. No run of the test has needed that yet.
