# A busy gateway keeps each request on its caller's thread

**Topic.** Gateways and clients.

**Decision.** Each worker has its own *lane* of the dispatcher: a line, and the pursuits of the requests that it took. The gateway's own thread keeps only the
client's core. A gateway uses one worker for every 256 calls under way, so a quiet one stays on one thread.

**Status.** In force. [Its rates on 32 cores](../runs/the-main-job-in-format-2.md#after-blocks-were-sized-by-their-time) were measured after this was written.
**A quiet gateway has missed its bar** of 0.6 times its earlier cost. Over HTTP/1.1, a gateway with no idle core still does less when it is offered more.

**Key numbers.** At 8,000 a second the serial thread takes 17 to 20 µs of a transfer, against 40 to 51 µs at `02298fda`. At 25,000 a second it takes 11 to 15 µs, which would fill it at 65,000 to 90,000.

## The problem

One gateway ended at 11,000 to 20,000 a second, and did less the more it was offered (T28). Its workers did only HTTP and JSON. Each request crossed to the gateway's own thread
for its turn and again for its pursuit, and that thread signed it. Reading the code showed three more causes, which were mended together and not timed apart:

- All pursuits were one task, and tokio lets a task take 128 answers in a turn. The others were polled in vain, and again in the next turn.
- An answer wakes its caller from another thread. Tokio runs such wake-ups after its local tasks, so finishing waited behind starting.
- A copier of entries that was 8,192 behind fetched them all again.

## Each step

These are by `gateway_cost --seconds 5` or `6`, in release builds on four cores of a **busy machine**, whose load average was 13 to 88. Every balance was checked.
Each cell is microseconds for a transfer: in all, and on the serial thread. The same binary varied by a third, so only large differences mean anything.

| Step | Load | Before | After |
|---|---|---|---|
| Lanes | 8,000, HTTP/1.1 | 122, 40 | 109, 15 |
| | 8,000, HTTP/2 | 110, 36 | 108, 16 |
| Turns that are left over are taken at once, labels are made once, cold futures are boxed, and the follower moves | 16,000, batches | 53, 11 | 67, 13 |
| One signature for each frame | 25,000, batches | Not run. Signing was about 7 µs | 39, 11 |
| An inbox before the core's lock, and heights under a lock of their own | 25,000, batches | 39, 11 | 40 to 45, 12 to 14 |
| Waits in a hash map (`13cc3244`), which was taken out. That build also got decisions in groups | 25,000, batches | 44, 45, 40 and 12.4, 14.2, 12.6 | 46, 41, 45 and 14.1, 11.8, 11.3 |

The second step's single runs show no gain. Side by side it saved a quiet gateway 7%, as below. The inbox saves no CPU, and moves a little to the serial thread. It is there because that thread would hold the lock for
four fifths of the time at 60,000 a second, and four cores cannot show that. We guessed that searching the ordered map was the core's main cost. With a hash map the client's share of the profile stayed at 9.5%, so it is probably cache misses in the waits themselves.

## In turn with `02298fda`

That release has link-time optimization, which is worth a tenth, and this build had none.

| 8,000 a second, seeds 1 to 3 | In all, µs | Serial, µs | p99 of commits, ms |
|---|---|---|---|
| `02298fda`, HTTP/1.1 | 106, 158, 100 | 43, 51, 40 | 416, 1,352 with 24% refused, 480 |
| HTTP/1.1 | 85, 120, 86 | 17, 20, 18 | 191, 973, 119 |
| HTTP/2 | 112, 96, 99 | 20, 18, 19 | 317, 356, 219 |
| Batches | 61, 56, 61 | 18, 16, 18 | 376, 271, 183 |

These are thousands of commits a second, however late, with the four cores full. The callers' own work grows with what they offer, and they drop what exceeds 15,000 single calls under way.

| Offered | 15,000 | 30,000 | 60,000 | 120,000 |
|---|---|---|---|---|
| `02298fda`, HTTP/1.1 | 8.5 | 6.1 | | |
| HTTP/1.1 | 11.4 | 7.1 | | |
| HTTP/2, two runs | 15.0, 14.5 | 16.6, 9.9 | 13.6, 12.0 | |
| Batches | | 22.3 | 22.4 | 23.6 |

A batch is refused whole, for almost nothing. Refusing a single call still costs its HTTP. The batches' commits took 1.3 to 1.5 s at the median, which is the 32,768 places divided by the rate.
One further run of single calls ended with an error whose text was not kept. Eight more runs did not show it.

## A quiet gateway

Sixteen gateways took 125 a second each, by `tallyport-lab run --gateways --workload uniform --shards 8 --cooperatives 16 --rate 2000` with the timing of four sites.
A transfer cost 273, 288 and 292 µs over HTTP/2. In turn with those runs, `02298fda` took 303, 249 and 298 µs over HTTP/1.1.

For single changes, eight gateways of each variant ran side by side in one network. Two halves of one variant differed by 0.4%.

| Change | µs | Kept |
|---|---|---|
| The second step above | 344 to 320 | Yes |
| Callers stay unread when a replica wakes the thread (`987d657a`) | 278 to 265, and 281 to 271 over HTTP/2 | No. Reads and co-payers would wait longer |
| The allocator never gives memory back | 237 to 228 | No. One burst would keep its memory for good |

| Share of a quiet gateway's CPU | Kernel | Allocating and copying | Signatures | Tokio and futures | HTTP and JSON | Our crates |
|---|---|---|---|---|---|---|
| % | 26 | 16 | 14 | 11 | 10 | 14 |

We had expected a third to be signatures, so that checking fewer would reach the bar. No function has 5%. The same code costs a third as much when it is warm,
so the next thing to try is the layout of the code, by profile-guided optimization.

## Strangers

A stranger opened 16,000 connections to a gateway of 40 MB. This is the gateway's peak in MB.

| Each connection sent | Before | 256 bulky connections | And 4,096 in all, closed at the 129th call |
|---|---|---|---|
| 1,000 calls of HTTP/2 | 8,725 | 426 | 116 |
| 30,000 bytes of a head | 1,094 | 70 | 74 |
| 4,000 bytes of a head | 531 | 527 | 170 |

Only *bulky* connections, which have begun HTTP/2 or a long head, have the low bound. An honest caller is a stranger for as long as its handshake takes, and must not be pushed out meanwhile.

## The Python client

`transfer_batch` took 1.6 s for 1,000 transfers on the loopback. Fetching and verifying their receipts alone took 1.2 to 1.4 s. It took 1.7 s over HTTP/2, and 2.0 to 2.1 s with eight threads. So the client stays as it is.
