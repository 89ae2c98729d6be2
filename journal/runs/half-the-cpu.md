# Replicas' CPU against 76339acc, in a plain build and in the package

**Finding.** **The targets are missed.** At 40 shards, replicas take 0.86 to 0.91 of the CPU of `76339acc` in a plain build, and 0.71 to 0.80 in the package. The targets were 0.75 and 0.6.
Inside one network, under the same clients, they take 0.78 to 0.80 and 0.70 to 0.72. Most of the plain build's gain is [the signatures' library](../decisions/checking-signatures.md), which a processor with IFMA does not get.

The new programs are 6fa74bb6, with two switches for the variants below. The machine was a quiet virtual AMD EPYC of 32 cores, without AVX-512 IFMA. The checker found no violation in any run, and no run had faults.

## Each version with its own lab

`scripts/measure NAME --shards S --seconds 10 --block-interval-ms 60`, at 50,000 a second, in turn on seeds 81 to 83. No transfer failed. All runs made 16.7 or 16.8 blocks a second but the marked one, which made 15.8 while 0.3 cores were stolen.

| | 40 shards: replica µs | p99, ms | 10 shards: replica µs | p99, ms |
|---|---|---|---|---|
| `76339acc`, plain | 351, 362, 389 (marked) | 200, 172, 219 | 144, 141, 151 | 159, 159, 164 |
| New, plain | 318, 319, 333 | 148, 148, 150 | 141, 140, 145 | 149, 147, 148 |
| New, the package | 281, 279, 277 | 145, 145, 145 | 133, 133, 122 | 148, 148, 144 |
| The package, with blocks 120 ms apart | 195 | 265 | | |

On 10 shards the package takes 0.38, 0.37 and 0.31 of the old figure for 40, and the target was 0.33. The old program took 0.39 to 0.41 there itself.
The new lab's clients have their proofs relayed, as gateways do, so the new replicas do work here that the old ones do not.

## Inside one network

The lab of `76339acc` ran 40 shards in format 2, and each replica of a shard got another program, from a file of its own. Each figure is the mean of 40 replicas over 8 s, in µs for a block.

| Program | Run 1 | Run 2 | Run 3 | Against |
|---|--:|--:|--:|---|
| `76339acc` | 3,975 | 4,032 | 4,413 | |
| Plain | 3,111 | 3,236 | 3,446 | 0.78, 0.80, 0.78 of the old |
| A copy of the plain one | 3,201 | 3,315 | | 1.03, 1.02 of plain, which is the method's error |
| Plain, with the earlier library for signatures | 3,639 | 3,813 | 3,913 | Plain takes 0.85, 0.85, 0.88 of this |
| Plain, checking no finalization, which is unsafe | 3,079 | 3,163 | | 0.99, 0.98 of plain |
| The package | 2,836 | 2,906 | 3,082 | 0.71, 0.72, 0.70 of the old, and 0.91, 0.90, 0.89 of plain |
| The package, with the earlier library | | | 3,585 | The package takes 0.86 of this |
| The package for x86-64-v3 | 2,821 | | 3,153 | 0.99, 1.02 of the package |
| The package with cold blocks split off, and `ext-tsp` layout | | 2,960 | 3,116 | 1.02, 1.01 of the package |

The earlier library never ran in the package's training, and the package with it still takes 0.92 of the plain build with it. So training on one kind of processor does not slow the other.

The copy was meant to be a build without [the changes to a block's bytes](../decisions/blocks-as-bytes.md). That build failed, for a reason that was not kept, so **those changes were not timed by themselves.**

In one more such run, a replica made **1,333 allocations of 1,336 KB for a block in `76339acc`, and 836 and 867 of 874 and 903 KB in two groups of the plain build.** Each reallocation counts as one, at its new size. The ledger's own changes are in that figure too.

## What is left

These are thousandths of the plain build's 3,280 µs for a block, from 12,483 samples under the old lab. [The floor](../decisions/what-a-transfer-costs.md) is about 1,500 µs.

| Work | Thousandths |
|---|--:|
| Executing and applying blocks | 224 |
| Signatures: certificates 91, frames and slices 33, signing 21, co-payers 18, votes 15 | 178 |
| Sending 85, reading 33, waiting 22 | 140 |
| History, snapshots and the backup, of which laying segments out is 33 | 112 |
| The log and the marker | 92 |
| The engine and the chain | 67 |
| The mempool, the relay and answers | 60 |
| Decoding and checking inputs | 55 |
| The loop, and stacks that were cut short | 74 |
| Within those: the kernel; the allocator; page faults | 237; 80; 36 |

## Single runs of the package

| | Outcome |
|---|---|
| One shard at 260,000 a second, for 8 s | p99 1,492 ms, and 0.39% refused |
| `national` on 4 shards at a peak of 185,000, for 12 s | p99 1,051 ms, and none failed |
| Two shards with gateways, under `qemu-x86_64 -cpu qemu64` and `-cpu Haswell` | Both passed. The build for x86-64-v3 ended with SIGILL on the first, as it should |
