# A gateway takes batches, and HTTP/2 calls that each go where their token says

**Topic.** Gateways and clients.

**Decision.** A batch is an envelope for single calls: each of its transfers is a task that runs the single call's code. Each
HTTP/2 stream is a task on the threads that its own token decides, and holds a place among its kind.

**Status.** In force, but for [where calls run](a-lane-for-each-thread.md). [Lanes](a-lane-for-each-thread.md) now decide where a spender's calls run, a batch is one task, and strangers' memory is bounded.

**Key numbers.** At 4,000 a second a transfer costs the gateway 105 to 114 µs in batches, against 166 to 187 µs before. Singly, HTTP/2
saves connections and memory, and no CPU: it costs 184 to 204 µs.

## The problem

Over HTTP/1.1 each transfer under way has a connection. When the ledger slows, callers open more, and the gateway spends its time and
memory on those. At 10,000 a second it took about 500 MB.

## Measurements

`gateway_cost --rate R --seconds 3 --seed N --ways …`, in the **test profile** (`opt-level = 1`, with debug assertions). The gateway, the
28 replicas and the caller were all on four cores of a **shared machine**, whose load average was 23 to 37 on 32 cores. So compare the
rows with each other, and trust CPU more than latency. Every transfer committed, and every balance was checked. "Before" is `b3a3651d`, run in
turn with the others. HTTP/2 had 8 connections, and a batch had what came due in 10 ms. Each cell has seeds 1, 2 and 3.

| 4,000 a second | µs a transfer | p99, ms | Peak MB |
|---|---|---|---|
| Before, HTTP/1.1 | 170, 166, 187 | 193, 117, 155 | 137, 164, 171 |
| HTTP/1.1 | 182, 174, 175 | 168, 118, 126 | 183, 170, 138 |
| HTTP/2 | 191, 204, 184 | 177, 184, 153 | 158, 105, 124 |
| Batches | 114, 105, 110 | 138, 94, 145 | 95, 112, 97 |

| 10,000 a second, which fills the four cores | µs a transfer | p99, s | Peak MB |
|---|---|---|---|
| Before, HTTP/1.1 | 128, none, 148 | 1.1, none, 4.1 | 448, none, 502 |
| HTTP/1.1 | 157, 171, 151 | 3.6, 4.2, 3.6 | 545, 614, 540 |
| HTTP/2 | 114, 128, 144 | 0.9, 1.8, 3.4 | 203, 252, 268 |
| Batches | 86, 84, 87 | 0.5, 1.2, 0.5 | 168, 165, 145 |

"None" is a run that had not ended after 45 s. One run offered 20,000 a second in batches: 92 µs, and a p99 of 6.7 s, so it did not keep up.
One run of a release build of the earlier code, at 10,000 a second, took 143 µs with a p99 of 2.7 s.

HTTP/1.1 may have become dearer: by 2% on average at 4,000 a second, which is within the noise, and by more in overload, where these runs
are too few to tell. Its calls are now boxed, and a connection has one more timer and one more read. Measure that again on a quiet machine.

**In release builds on an idle machine** of 32 cores, `c6408dd2` took turns with `02298fda` at 10,000 a second for 6 s. Only the end of each run's output was kept, which left one figure for each new way.

| | µs a transfer | p99, ms | Peak MB |
|---|---|---|---|
| `02298fda`, HTTP/1.1 | 154, 153, 157 | 54, 56, 55 | 319, 275, 301 |
| HTTP/1.1 | 156 | 56 | 358 |
| HTTP/2 | 171 | 55 | 205 |
| Batches | 106 | 66 | 129 |

## Where the rest goes

`perf record` for 3 s at 4,000 a second, with samples sorted by the symbol's name. These are percentages of the gateway's CPU.

| | Kernel | Allocating, copying, dropping | Our crates | HTTP | Tokio and futures | Cryptography | JSON |
|---|---|---|---|---|---|---|---|
| HTTP/2 | 25 | 24 | 21 | 13 | 8 | 7 | 2 |
| Batches | 22 | 27 | 25 | 5 | 9 | 9 | 2 |

The gateway's own thread has 32% of the CPU with HTTP/2, and 44% with batches. That is 50 to 60 µs a transfer either way, so at this rate's costs and in this
profile the thread would be full at about 20,000 a second. The door is no longer what a batch pays for. The next gain is in the dispatcher and the client.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whose is an HTTP/2 connection? | Each stream goes by its own token. The frames follow the strongest token so far. | Its latest call's, as with HTTP/1.1: a proxy mixes callers at the same moment, so a reader's feed would run among payments. |
| Where do spenders' streams run? | On the workers. | On the gateway's own thread: one connection could fill it. This choice costs wake-ups across threads, which is probably why HTTP/2 is dearer at a low rate. |
| What bounds a stranger? | 64 KiB of reading, 16 calls and 60 s. | Only `GOAWAY`: a caller can ignore it, and pings and settings are no calls. |
| When is a stream's place free? | When the last byte of its answer has left the connection's buffer. | When its task ends: hyper queues a whole answer as soon as the window has one byte. |
| How does a batch run? | A task for each transfer. | Futures that the answer's stream polls: a caller who stopped reading would leave a ticket in the line, and the gateway would refuse everybody as behind. |
| How is a line made? | From the single call's finished answer, with its headers as fields. | A shape of its own: it saves a copy, and the two could drift apart. |
| Is a transfer of the wrong shape a bad batch? | No, it gets a line with a 400. So Schemathesis is told that a 200 may hold a refusal, on this route only. | Refusing the batch: one mistyped account would hold up 999 payments. |

## An independent review

A language model that had not written the code tried to break it. Its numbers are from the test profile, on four cores.

| Found | Fix |
|---|---|
| The console answered every HTTP/2 call with a 421, since such a call has no `Host` header. Browsers and Prometheus choose HTTP/2 over TLS. | It judges the name in the address. |
| Even then Chromium lost the page's script in 2 loads of 8, as `ERR_CONNECTION_CLOSED`. Probably it raced with the closing of a connection that had shown no token. | The console offers no HTTP/2 over TLS. |
| A reader's body was replaced with a blank, which routes let pass. So a `GET` with a body got the answer to another question. | A short one is read, and any other is refused. |
| A few hundred transfers at once, each ending in an empty frame, made `h2` end the connection with `too_many_data_frames`. Its budget for short frames is half of the window. | A window of 512 KiB. |
| Strangers who sent 1,000 calls of 12 bytes on each connection filled the door. A payment on a new connection took 3 to 6 s, and not 15 ms. The ration bounded a connection's work, and not the sum. | All but the first KiB is read in the strangers' share. Payments then took 14 to 284 ms. The flood's connections now linger, and took up to 1 GB, which their places bound. |
| Callers without a token who took no answers held all places for such calls, so health checks were reset and scrapes got a 429. | Each connection has one place of its own. |
| A finished task kept its future's room until its line was read. 200 unread batches took 850 MB, so 1,024 would take about 4 GB. | The future is boxed, and they take 240 MB. |
| In Python each thousand transfers waited 15 s for an undecided one, so the fifth thousand would be sent after its keys had expired. | They share one wait. |
| In Python a key given both as a `UUID` and as text lost one transfer, and got the other's outcome. | It is a `ValueError`. |

These held:

- 300 keys, each three times in one batch with two bodies, and that batch repeated. Each key paid once, and its other body got a 409.
- A reader's floods of resets, pings, settings and header frames, and 10,000 unread scrapes. Payments took at most 107 ms.
- The timers, which were watched by hand and have no test. Silent connections and strangers' closed after 60 s, and an idle HTTP/2 one after 120 s. A feed, and HTTP/1.1 with a token, stayed open for 200 s.

## What is left

- `h2` logs a warning whenever it ends a connection for too many resets, and nothing limited how often. Its warnings are [now left out](../bugs/s20-unread-answers-filled-a-gateway.md).
- An answer with no body, and a reset, hold no place while they wait in a connection that is not read. They are bounded only by 1,024 for each connection that has shown a token.
- Behind a proxy that mixes callers on one connection, readers can take all of its 1,024 streams. The proxy must then open another.
- A batch that is refused whole is not spared as a repeat, since its keys are in a body that has not been parsed.
- The Python client downloads each receipt by itself. 1,001 transfers took 3.8 s in its test.
