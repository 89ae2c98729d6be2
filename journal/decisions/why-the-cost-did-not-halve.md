# Why the replicas' cost did not halve

**Topic.** Format 2.

**Finding.** At 40 shards and 50,000 transfers a second, the aim was 200 µs a transfer. The designs that were kept took it from 415 µs to 360 (one run each, in turn, on a quiet machine), and a profile-guided build takes off another tenth.

**Status.** A record of what is left. [The runs](../runs) have the later figures.

| Lead | Expected | Found |
|---|---|---|
| [One process for a machine](one-process-for-a-machine.md) | 1.26 times, from a prototype on another processor | Nothing |
| [Tags in place of slices' proofs](what-crossing-costs.md) | 3 of 7 KB a transfer | 36% fewer bytes, and 1 to 4% of the simulator's CPU |
| [An engine without actors](an-engine-of-our-own.md) | Part of 15%, or of 23% when quiet | 22% when quiet. It was not measured alone under load |
| [Cheaper lookups](a-giants-shard.md) | Part of 16% | Nothing beyond noise on a light shard |
| [Link-time and profile-guided optimization](the-build.md) | Unknown | 3% and 10% |

## The profile

This is `d69b6198` with thin link-time optimization: 16 shards at 20,000 a second and 15.4 blocks a second, with builds on the machine's other cores and 0.1 cores stolen.
It has 16,327 `cpu-clock` samples of the replicas from the middle of the run, sorted by their function's name.

| Share | Of |
|--:|---|
| 21.7% | The kernel, a fifth of it in switching threads |
| 14.3% | The allocator and libc, of which 3.4% is `memmove` and 3.6% is taking a block from a free list |
| 11.6% | Collections, iterators and whatever else has none of the names below |
| 9.7% | The ledger, over half of it in the accounts |
| 9.0% | Signatures |
| 9.0% | Encoding, and the protocol's types |
| 8.0% | The replica's own logic |
| 6.0% | Hashes and tags |
| 5.6% | tokio and futures |
| 5.2% | Links, the log and history |

No function has 5%. Halving needs each of these to fall, so it needs fewer wake-ups and less memory touched in each.

## Not tried

- **Blocks that stay bytes from socket to history.** Allocation, copying, collections and encoding are about a third of the profile, and this is the one lead that aims at them.
- **Fewer checks of signatures.** A replica still checks about 8.6 for each block.

## What measuring got wrong

Most of these designs were timed on a machine that was also building, where a full-size run got 4 to 9 cores and said nothing. Bytes and frames were counted in the simulator instead, and they did not predict CPU.
A profile of a whole short run misleads too: 5% of it is building the standing votes' covers, which happens once, at the start.
