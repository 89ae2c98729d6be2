# Whole runs of the planted bugs

**Status.** Record. [The manual](../../testing/planted-bugs/README.md) lists the bugs.

## One build for most bugs

The runner used to build the code once for each bug, and so was never run whole on format 2. Both rows are from 32 cores that were shared, at a load of 80 to 800.

| Runner | Time | Disk |
|---|---|---|
| Three workers, each with incremental builds in its own folder. It was stopped after two bugs, and not committed | 90 and 94 s for those two | 13 GB |
| **One build, in which a changed function has each of its bodies** | 27.5 minutes for 174 bugs | 7 GB |

That build took 266 s. The tests then took 793 s, which is the time of one model check without its bug. The 11 bugs that had builds of their own took the last 10 minutes.

## 175 bugs on `e604864c`

170 were caught by every test that they name.

| Bug | Why it was not | Now |
|---|---|---|
| `liar-makes-a-vote-late` | A vote's deadline now counts from its frame. The test aged the id, so the liars' dates no longer reached the deadline | A new test, in which they do |
| `flood-takes-every-turn` | The simulated floods pass with the bug. The likely reason is that a cooperative's share of a block also protects its neighbours | A new test of a leader's choice |
| `old-rekey-counts`, `stolen-key-still-signs` | Their tests' names lacked the module, so no test ran | The full names |
| `accept-stale-read` | Its line had changed | The new line |

Each of the five was then caught in a smaller run. `bulky-strangers-stay` had failed its test by a closed connection on a starved machine, so it was run again on `49183646`.

## 88 bugs on `436e145`

All were caught, `no-turns` on `4af586d`. `believe-short-segment` survived at first, because a segment's head is also compared with the catalog. The bug now takes out both checks.
For the bugs that name the simulator's 64 fixed seeds, that run gave the seeds to `tallyport-lab sim` in order until one failed, and checked that this seed passes without the bug.

| Bug | First seed that failed on `436e145` | What it said | Seeds of 64 that failed on `7dc993d` |
|---|---|---|---|
| `vote-before-fsync` | 0 | A vote left before it was durable. | 64 |
| `voter-times-out` | 1 | The audit fails: the money is not what genesis made. | 44 |
| `never-step-back` | 0 | A request had no outcome within 10 s. | 13 |
| `wait-for-a-still-shard` | 20 | A request had no outcome within 10 s. | 6 |
| `vote-after-wipe` | 0 | A replica voted with neither its nonce final nor witnesses. | 31 |
| `never-dial` | 0 | A request had no outcome within 10 s. | 49 |
| `freeze-tells-nobody` | 8 | An account was paid after it was frozen. | 3 |
