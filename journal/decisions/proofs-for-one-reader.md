# Each reader gets only the proof that it needs

**Topic.** Format 2.

**Decision.** In [format 2](format-2.md#slices) replicas tag a stream's head itself, so a follower needs no header, path or certificate for a slice. A submitter signs one frame, and not each request.
A block's decisions lie in groups by submitter, so a gateway gets one path for all of its own.

**Status.** In force. Frames and [groups](hashing-in-groups.md) are built, and so are [tags on a stream's head](what-crossing-costs.md). Every figure is counted from the encodings, or is from the profile of `02298fda`. None is a measured gain.

**Key numbers.** About 3,300 of the 7,100 bytes that a transfer costs on 40 shards would go.

## The problem

On 40 shards a block has 75 transfers and 25 slices. A transfer costs the replicas 400 µs, against a floor of about 104, and the profile is flat. Copying, allocating and encoding are 22% of it, and grow with the bytes.

## A slice's evidence, for one follower

| Option | Bytes | Hashes | Against |
|---|--:|--:|---|
| Format 1: header, certificate, path, blind, and everyone's tags | 1,124–1,238 | About 16 | |
| Only its own tags, and the certificate on demand | 555–571 | The same | Needs no new format, and gets half |
| That, with a header of 151 bytes | 456–472 | 15 | [Breaks verifiers](a-receipt-keeps-its-layout.md) |
| **Tags on the head** | **81–97** | 3 | The source hashes once for each receiver. A failed tag costs a round trip |
| The same, with the chain's link in the receiver's state | 49–65 | 3 | A change of format could no longer start the chain again |

Each transfer has two such copies (25 × 6 / 75), so this saves about 2,200 bytes. The hashes are BLAKE3 blocks, besides those of the batches.

Two liars of the source can give true tags to the leader alone, and so force the round trip. The leader then sends whole proofs for that source for an hour, which is today's cost. So **the gain may vanish under `liars`**, and must be measured there.

## Requests and decisions

| | Format 1 | Format 2, with 8 in a frame | With 64 |
|---|--:|--:|--:|
| Signature and tags, bytes a request, in each of about 8 copies | 125 | 24 | 8 |
| The gateway's signing, µs | 10–20 | 2.0 | 0.3 |
| Path to the client, bytes a decision | 256–320 | 24 | 3 |

The signing is from a microbenchmark. The first row saves about 810 bytes a transfer, and the last about 270. The client still needs each block's certificate.

A group's blinds come from one seed, which only its submitter gets, so a receipt still shows nothing of its neighbours. Entries use the same groups. That gives a payee a proof of one credit, where an extract showed 512 lines.

## Considered and left out

- **One signature for the votes of several shards on one machine.** It measured 8 to 12%, within the noise, and would change the certificate.
- **Tags in place of certificates for gateways.** It needs no format. A liar could spoil the signatures that a receipt needs.
- **Fewer roots of accounts.** One in 16 blocks took 2.05 µs to 1.47.
