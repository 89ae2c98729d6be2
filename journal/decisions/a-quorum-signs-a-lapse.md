# An attempt lapses by the ledger's clock, and a quorum signs that it has

**Topic.** Format 2.

**Decision.** A frame has a deadline by home's witnessed time, and a shard may drop it. A client that gives up asks home's replicas, and five of them sign that its ids are unused in a final block past that deadline.
The ledger keeps nothing for this. [The protocol](../../docs/protocol.md#signed-batches-and-deadlines) has the rules.

**Status.** In force, but for [the signing](no-code-for-old-programs.md). Clients now [withdraw instead](a-lapse-ends-in-an-abort.md). The deadline is in force. The signing and its model are in `76339acc`. The costs below are counted or estimated.

**Key numbers.** The model has 9,963 states, and each of its six broken twins shows its harm. A proof has at most 4.6 KB, where a bucket of ids could have 128 MB.

## The problem

Nothing that is sent may be dropped today, so clients must predict each shard's capacity. Under `colluders-and-restarts` that refused 0.7 to 21% of transfers while cores were idle.
If a shard may drop a request, the client needs a certified word that it did, within the 10 s.

## How to prove it

| Option | In the ledger | A proof | Against |
|---|---|---|---|
| An abort for each | An id, a leaf and history | 1 KB | Overload makes work. It ends the key |
| Ids in buckets of one second, each a hash chain under the header. This was the plan | A new store of ids, into which format 1's traces and spans must be converted | The whole bucket: 800 KB for a member that sends 50,000 a second | Callers date their keys. A batch of `TIME/NAME` keys shares one instant, so a bucket is bounded only by `id_limit` |
| A Merkle trie of ids | Several hashes for each id, and a copy for each draft | 1 KB | Every transfer pays for a proof that almost none needs |
| Frames that were taken, in buckets by deadline | About 65 KB for each cooperative, and 1.3 KB hashed in each block | 1 to 256 KB | It speaks of one frame and not of the id. After an outage the clock leaps, just when old buckets are wanted |
| **Five replicas sign** | Nothing | 4.6 KB for 256 ids | It needs five answers, where a header needs one |

What decided it: **a client needs no proof in order to try again**, since an id starts once. The proof is only for giving up, so it should cost the usual path nothing.
Certificates of absence and the gateway's question whether an id is unused already work this way, and the three can share their code.

If everything lapses, 400 gateways that each ask four times a second cost about 400 × 4 × 7 × 60 µs, or 0.7 cores. Liars may keep two correct replicas a little behind, and the answer then waits for them.
**Measure that under twice the highest rate.** If it breaks the 10 s, the fourth option is the next best.

## What the model showed

| Twin | Harm |
|---|---|
| Deadlines by the date | The date steps back, and a lapsed attempt starts |
| Signing when the clock *reaches* the deadline | The next block still starts it |
| Signing from a notarized block | Its rival has an earlier clock |
| Taking "no decision" for "unused" | It was waiting for a vote |
| One leader's word for the time | A liar makes attempts lapse at will |
| Calling a lapse a final no | Another gateway's later attempt commits, and the caller has paid by a new key |

It has four leaders with one liar, two attempts and three instants. It leaves out forgotten ids, resumes and moves.

## Wrong guesses

- **That a client dates its attempt from the clock.** Witnessed time is two or three blocks old. With the heartbeat of 2 s that a quiet network wants, it would leap 6 s as work arrives, and every first attempt
  would lapse. So clients go by the elapsed time, and only the deadline by the witnessed one.
- **That the clock never falls.** A resume takes it back to the backup's. So a resume's first block sets it to the elapsed time, and voids earlier lapses.
- **That a frame is taken whole.** Then one transfer to a full stream holds back the other 255, or the frame is carried again and again. Signing the list of digests lets a leader leave out any item for 33 bytes.
