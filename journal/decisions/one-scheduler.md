# One fair-queueing scheduler shares a replica's time among all senders

**Topic.** Overload and floods.

**Decision.** Every sender has one queue at a replica, and one account of the time that its work has taken. Consensus is served
first, and then the sender that has had least. A sender that is over its share waits.

**Status.** In force. It replaced five kinds of [quota](a-flood-at-the-door.md) and four kinds of
[meter](charging-by-the-clock.md), which were rate limits by count and by time. [docs/limits.md](../../docs/limits.md) has the
shares.

**Key numbers.** In its own tests four floods get 25% of the time each, whatever their jobs cost, and a vote goes ahead of a
hundred floods. It has 9 constants where the old limits had 16, and no fewer lines.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Slice*: messages from one shard to another, with
their certificate. *Notice*: an unsigned hint that let a credited shard vote before it was asked, since removed.

## The problem

[Quotas](a-flood-at-the-door.md) counted questions and [meters](charging-by-the-clock.md) timed them, and both dropped what was over.

- Each new message needed a price. Relaying notices and proofs through home added two quotas and a meter within a day.
- They refused work while the replica had time. A cooperative got only 4,000 reads a second from an idle replica.
- They did not order anything. Frames were handled as they came, so ten cooperatives within their quotas could still put all their work ahead of a vote.
- Nothing counted what they dropped.

## Options

These were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Deficit round-robin, with no ceiling | A flooder gets all the spare time. Machines hold many replicas, and a flood that took a third of a core [had already](a-flood-at-the-door.md#refusing-is-not-free) tripled its neighbours' p99. A light sender also waits a whole round. |
| One number for each account, its debt, and least debt first | With 78 flooders none exceeds its share, so none has a debt. A light sender then gets one frame in each round. |
| Charging the thread's CPU time | On a crowded machine nobody reaches a share, and liars' votes go ahead of everything for ever. |
| Leaving frames unread in their links | One link carries both a peer's votes and what it passes on for others, so a client could silence it. |
| **Start-time fair queueing, with a ceiling by the wall clock** | Chosen. It keeps two numbers for each account. |

## The limits that remain

Three other limits remain, because the scheduler sees only the time of this replica's own loop.

- **Passing on.** A repeated request or slice costs its peers more than it costs this replica. A repeat is now passed on once a second, and a slice once for
  each block of its source. A replica of another shard pays 400 µs for each frame that it causes.
- **Reading.** A frame is decrypted before it can be queued, so the links keep their own meter.
- **Waste.** A client's links are still slowed for requests that were not new, and now for dropped frames too.

## Size

`quotas.rs` and `meters.rs` had 334 lines and 16 constants at `fe37b11`, and were growing. `scheduler.rs` and `charging.rs` are no shorter,
since they also queue and count. They have 9 constants and one table of three shares. The gain is in order, and in needing no change for a new message.

The scheduler's own tests show the shares: four floods get 25% each whatever their jobs cost, and a vote goes ahead of a hundred floods.
