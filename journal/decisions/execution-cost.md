# Execution uses flat tables and hashes in SIMD batches, since it mostly waits for memory

**Topic.** The ledger.

**Decision.** The ledger hashes 16 values at once with vector instructions, keeps no persistent collections, and gathers its
cache misses into short loops. Other allocators and memory layouts gained nothing.

**Status.** In force. Two options that did not pay in this benchmark did pay on real processes:
[huge pages](waiting-for-a-core.md#huge-pages) and [link-time optimization](the-fixed-cost.md#what-was-kept).

**Key numbers.** With 280 replicas sharing one machine's caches, a transfer went from 26.4 to 16.6 µs for each replica. The aim
of 8 µs was missed. On one shard alone it went from 8.6 to 4.5 µs.

**Words.** *Slice*: messages from one shard to another, with their certificate. *Notice*: an unsigned hint that let a credited
shard vote before it was asked, since removed. *Early vote*: a vote on an unsigned hint, ahead of the prepare, since removed.
*Tag*: a MAC authenticator that stands in for a signature.

## The problem, and how we knew

A profile of 280 replicas on one machine, at 40,000 transfers a second and 150 ms blocks, put about
25 us per transfer per replica outside signatures and the network. In cores: BLAKE3 1.83 (1.55 of it
compressing one block at a time), the allocator 1.5, the ledger 1.2, `memmove` 1.1, Borsh 0.7. The
aim was 8 us, with blocks three times as frequent. **We got a little over a third off, not two thirds.**

A replica shares the machine's CPU caches with 279 others, so a benchmark of one ledger flatters it.
[`examples/cold`](../../crates/ledger/examples/cold/main.rs) records 40 shards of 500,000 accounts at
48,000 transfers a second (Zipf 0.9, 50 ms blocks), and replays them on 280 threads:

    cargo build --release -p tallyport-ledger --example cold
    taskset -c 29-31 target/release/examples/cold

Its first run gave 30 us, close to the real thing. The machine was busy throughout (load averages
of 20 to 150), and one binary gave anything from 14.7 to 20.3 us. So **only figures that were taken
at the same time compare**, and each row below is such a pair. All are us per transfer per replica.

## Before and after

| | Decode | Verify | Execute | Encode | Commit | In all |
|---|---|---|---|---|---|---|
| 40 shards, `02a8658` | 1.61 | 3.51 | 18.71 | 0.28 | 2.29 | 26.4 |
| 40 shards, `85026a9` | 2.14 | 2.01 | 10.46 | 0.26 | 1.76 | 16.6 |
| One shard (`cold 1 100000 40`), `02a8658` | 0.17 | 0.80 | 7.12 | 0.10 | 0.41 | 8.6 |
| One shard, `85026a9` | 0.19 | 0.32 | 3.40 | 0.10 | 0.52 | 4.5 |

The later rows do other work: notices, early votes and tags arrived in between, and the earlier rows
gathered signatures without checking them. One shard needs under 10 us to do 100,000 a second on a
thread. The benchmark forgets ids after 1.5 s, so its sets of ids are far smaller than real ones.
These figures were not confirmed on real processes.

## What paid

| Change | Before | After |
|---|---|---|
| Hashing in SIMD lanes; ids as a table; undecided transfers without pointers; prefetching (`8455630`) | 21.6 | 14.7 |
| A `Roster` for a `BTreeMap` of undecided transfers | 24.8, 25.3 | 23.3, 23.5 |
| Notices without an `Arc`, and payees compared and not hashed | 23.6, 23.8 | 23.0, 23.3 |

- **SIMD lanes.** BLAKE3 uses its vector registers only for inputs of several KiB, and ours are 64 to 400
  bytes. `Domain::hash_each` hashes 16 values at once. That takes whole blocks, so every encoding is
  now padded with zeros to 64 bytes; the result is still plain keyed BLAKE3. The entry point,
  `Platform::hash_many`, is safe but undocumented, so the crate is pinned and a test compares it with
  `keyed_hash`. A block's slice proofs are checked side by side too; we did not time that alone.
- **No persistent collections.** Copying one costs a reference count on each child, and each is a
  cache miss. Ids now work like accounts: one table, and a delta for each draft.
- **Cache misses together.** A block reads all of its accounts in one short loop before it executes, and
  gathers each level's siblings in another. Drafts keep changed accounts, not whole pages.

## What did not

| Tried | Without | With |
|---|---|---|
| jemalloc for mimalloc; and with huge pages | 14.7 | 15.4; 14.9 |
| glibc's allocator with huge pages and an arena for each thread | 14.7 | 13.6 |
| Huge pages, which mimalloc asks for by default | 15.0 | 14.7 |
| Fat LTO and one codegen unit | 20.3 | 20.1 |
| Six levels of the accounts' tree in each 4 KiB of memory, to spare the TLB | 23.3, 23.5 | 23.6, 23.8 |

We guessed that the allocator was slow. But three of them cost about the same, which suggests that
its share is the first miss on each cold block. glibc's 8% is one run, and is worth a try on real
processes. We also guessed that the tree was bound by address translation; the last row of the table says otherwise.

Not tried: SHA-256 in lanes, whose padding makes two compressions of each inner node; a wider tree,
which reads no fewer lines on a lone path; and chaining ids by block, since the chain's hashing is
1.2% of the profile.

## What is left

The profile is now flat, and mostly waits for memory: the accounts and their tree 28%, decoding and
encoding 16% (6% in the allocator), the commit protocol's own steps 11%, streams 9%, slice proofs 7%,
ids 6%, and the digest of the inputs, taken twice, 5%. The next steps would be a request's legs and
signatures as `Few`, which spares three allocations, and handing that digest to `execute`. Each is
worth a few percent. Fewer and larger blocks would spread the fixed costs.
