# A gateway sends its requests in one packet for each block, just in time

**Topic.** Gateways and clients.

**Decision.** Between sites a gateway holds its requests back, and sends each proposer of its shard one frame that arrives 5 ms
before that proposer's slot. A request rides in up to three such frames, until it is decided. A replica passes work on only to
proposers that it can still reach in time.

**Status.** In force, but for [a second frame between sites](a-frame-midway.md). Unasked acknowledgements, which lost here, [came back](acknowledging-unasked.md) for quiet pairs of shards
only.

**Key numbers.** In the simulator, packets of requests fall from 0.99 to 0.15 a transfer, and the client's wake-ups from 1.80 to
0.60. p99 rises from 165 to 168 ms.

**Words.** *Slice*: messages from one shard to another, with their certificate. *Dozing*: wake-up coalescing. *Pooled client*:
one client that acts for many cooperatives, with no gateway.

## The problem

A gateway sent each request at once to the next proposer, and half a block later to the one after. That was one packet for each
transfer. A packet costs 125 to 300 µs of CPU on real machines, and the gateway's whole budget is 250 µs a transfer. Yet a request that
reaches its proposer early gains nothing, since it waits there for the block.

## Options for requests

| Option | Verdict |
|---|---|
| At once, to two proposers (`send_ahead_ms = 0`) | The quickest, and the most CPU. It stays for pooled clients, idle shards, bursts and one machine. |
| Just in time by the gateway's own clock | Not built. The test machines' clocks differ by up to 15 ms, and a late frame costs a whole block. |
| To the nearest replica, which passes it on | Not built. It adds a packet, and that replica must still guess. |
| **Just in time by each proposer's clock** | Chosen. The answer to a ping has the replica's date, so one number covers distance and clock error. |

    tallyport-lab latency --shards 16 --cooperatives 160 --accounts-per-cooperative 2000 --rate 20000 --seconds 5 --run-up 2
    tallyport-lab latency --shards 8 --cooperatives 80 --accounts-per-cooperative 2000 --rate 5000 --seconds 22 --run-up 1 \
        --fsync-us 3000 --mishaps power-cut,pause,site-cut

Blocks come every 60 ms, in step. Counts are for each transfer, and times are in ms. The first command was run near 9ebcf8e, and the
second at 5029001.

| `send_ahead_ms` | Packets of requests | Client's wake-ups | Replicas' wake-ups | p50 | p99 | With mishaps: p99 | p99.9 | Failed |
|---|---|---|---|---|---|---|---|---|
| 0 | 0.99 | 1.80 | 2.42 | 87 | 165 | 218 | 313 | none |
| **5** | 0.15 | 0.60 | 1.56 | 88 | 168 | 229 | 350 | none |
| 15 | | | | | | 230 | 334 | none |

The client's wake-ups also fall because a busy one dozes through new calls until its next frame. The price is 11 ms at p99 while
machines fail. When a leader is skipped or comes back, every later turn moves by a slot, and a frame for the wrong proposer has no
time left to be passed on. A margin of 15 ms leaves that time, but adds 9 ms to the median.

Since b760334 a failed leader's slot stays empty once, so that a skip moves no turn. The second command then gave a p99 of 220 and
a p99.9 of 293. With `--seconds 10` and `--faults` in place of the mishaps, p99 was 324 under `leader-churn`, 377 under `liars` and 352
under `colluders`. No transfer failed. Each is one seed.

With `--clock-error-ms 15` and 40 ms blocks the median moved by 0.4 ms, against 2.3 ms for requests that left at once.

Three proposers include a correct one. So two liars in a row no longer cost a request its retry timer.

## Slices

Once leaders kept a timetable, a slice nearly always reached the right replica. But one in three was still passed on to another. The receiver
had not yet heard the last proposal, which was a crossing away, and so took itself for the proposer after next. It now goes by the timetable too.

    tallyport-lab latency --shards 16 --cooperatives 160 --accounts-per-cooperative 2000 --rate 8000 --seconds 6

| For each transfer, with 40 ms blocks | Slices sent | Slices passed on | Requests passed on |
|---|---|---|---|
| Before | 0.52 | 0.18 | 0.049 |
| Acknowledgements sent unasked, and two copies after a loss (b270cb7) | 0.56 | 0.18 | 0.049 |
| **Aimed by site, and passed on only to who can be reached** (with `--run-up 2`) | 0.52 | 0.016 | 0.002 |

## Wrong guesses

- **That repeats and bare acknowledgements were half of all slices.** Streams are denser than that: at 40 shards a block writes to 28 of the
  other 39. Acknowledging unasked added 6% at both sizes, and a second copy after a loss did not shorten the tail under `liars`. Both were removed.
- **That a second copy was free.** With 60 ms blocks it often arrives just after the first was decided, and a replica answered it like a
  lookup: 46% more frames of decisions. It now travels as a *spare*, which gets no answer.
- **That the tail under faults was in the client's timers, or in TCP's backoff.** The paths at p99 show neither. They show a lost frame or a
  wrong proposer, at one block each. Only at p99.9 of a site cut's first seconds does a lost slice wait four blocks for its repeat.

## Two defects in the queue of incoming slices

A bare acknowledgement was never put in a block if its source had missed our own. It also displaced the batches that its sender had
brought earlier. Both lengthen the wait for an acknowledgement where blocks are slow and repeats are common.
