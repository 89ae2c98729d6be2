# What a transfer costs the replicas, by work item

**Topic.** What a block costs.

**Finding.** Two thirds of a transfer's cost follows the number of blocks. A prototype with every idea switched on took 219 µs where `76339acc` took 366, and the floor of 40 shards is 142.

**Status.** Record. [One loop](one-loop.md) is the first of its steps to be built.

Two rounds of tuning [left the cost where it was](why-the-cost-did-not-halve.md), because the profile by function is flat. This study attributed it by work item instead, and then switched each item off.
Its switches, its floor and its scripts are a patch against `76339acc`, which is `journal/cost-prototype.patch` in commit d8738fcf. Figures are measured unless they are marked as estimates.

## How it was measured

- **Full size** is 40 shards at 50,000 a second for 10 s, on a quiet virtual EPYC of 32 cores, by the lab's own figure. Runs made 16.6 to 16.8 blocks a second, and slower ones are left out.
- **The shadow** is 16 shards at 20,000 a second on 12 cores of another EPYC. One binary took 222 µs there while the other cores were idle, and 306 to 381 while they were busy.
- So single switches were compared **inside one network**: each of a shard's seven replicas got another variant. Identical variants differed by up to 2.5%.
- Signatures were 26% of the cost at full size and 11% in the shadow. The processors probably differ, which was not checked.
- No run had faults, and no proof was relayed, since the lab's clients then followed each shard themselves.

## The cost of 76339acc

These are inclusive `cpu-clock` stacks, in µs for a transfer. Allocation and page faults are charged to their callers. A unit is for one replica.

| Work item | User | Kernel | Each unit, µs |
|---|--:|--:|---|
| Block: signing and checking votes | 67 | 1 | 730 a block. Followers' checks of certificates are 53 of the 68 |
| Block: engine, chain, drafts, books, roots | 33 | 1 | 370 a block |
| Block: log, seal, marker | 11 | 17 | 150 a sync |
| Packet: sockets, cipher, tasks, admission | 22 | 27 | 48, sent and received |
| Wake-up: epoll, tokio, loop, pacemaker | 17 | 9 | 47 |
| Frames' and co-payers' signatures | 26 | 1 | 290 a block |
| Transfer: mempool, decoding, digests, rules, decision | 40 | 1 | 5.9 |
| Leg: row, accounts' tree, entry | 36 | 1 | 2.2, of which the tree is 1.3 |
| Slice taken | 14 | 0 | 6.4 |
| Slice sent, with its tags and previews | 10 | 0 | 4.5 |
| Client's answer, without its packet | 4 | 0 | 17 |
| History, snapshots, backup | 11 | 15 | 2.4 a decision |
| **In all** | **291** | **73** | 3,900 a block |
| Of which the allocator, and page faults | 24 | 10 | 0.24 an allocation, and 3.5 a fault |

| For each replica and block | |
|---|---|
| Requests, frames, decisions, legs | 75, 36, 120, 178 |
| Slices taken, and their messages | 25, 46 |
| Allocations | 1,076, of 825 KB, for a plan of 21 KB |
| Calls of `memcpy`, in the shadow | 6,357, of 1.8 MB |
| Sends, receives, syncs | 11.0, 9.6, 2.0 |
| Wake-ups of the loop; times that its thread gets a core | 6.0; 11.3 |
| Signatures checked alone, and in batches | 9.5, 5.4 |
| Hashed blocks of 64 bytes: alone, in lanes | 874, 4,354 |

| One thing varied | µs |
|---|--:|
| Nothing | 363, 372 |
| Blocks 120 ms apart | 237 |
| No transfer across shards | 296, 320 |
| 200 accounts for each cooperative | 334 |
| No reads | 367 |
| The same load on 10 shards; on 5 | 190; 137 |

The two intervals give **250 µs that follow the blocks, and 113 that follow the transfers.**

**Cold caches are about half of execution.** A follower that decodes, checks and executes one block five times over takes 798, 492, 427, 401 and 387 µs.
The hot code is at least 840 KB on 1,070 pages, and a dependent miss takes 180 to 640 ns. One shard alone on idle cores still took 269 µs.

## The prototype

Each row adds to the last.

| Full size | µs | p99, ms |
|---|--:|--:|
| `76339acc` | 363, 372 | 194, 204 |
| The prototype with every switch off | 368, 363 | 216, 386 |
| The loop owns its sockets and its log | 322, 322 | 160, 220 |
| Small allocations lie one after another | 303, 308 | 194, 172 |
| History as bytes; followers do not check finalizations; no seal, marker or stopwatches; prefetching | 261, 252, 261 | 154 to 177 |
| Profile-guided, one unit of code, x86-64-v3, `panic=abort`, huge pages for code, fixed addresses | **219, 216, 223** | 149 to 155 |
| The same on 20 shards; on 10 | 152; 111 | 151; 161 |
| Unsafe, on 40: neither tree, no checks by followers, one sync, no reads | 151 | 138 |
| The floor: one loop and flat arrays, with the same packets, signatures, syncs and hashes, and no rules | 142, 140, 145 | |

The floor is 90 µs for consensus alone, 32 for slices' and clients' packets and frames' signatures, and 20 for execution. An earlier figure of 104 left out slices, clients and history.
The optimized build alone, with no switch, took 302.

| Each switch alone, in the shadow, over 3 to 5 runs | CPU |
|---|--:|
| The loop owns sockets and log | 0.91 |
| History as bytes | 0.94 |
| Allocations one after another | 0.95 |
| Followers check no finalization; no certificate at all | 0.96; 0.96 |
| One sync a block | 0.96 |
| The accounts' tree every eighth block | 0.97 |
| Huge pages for code | 0.98 |
| Followers check no input; no seal or marker; no stopwatches; prefetching the tree | 0.99 each, which is noise |

The prototype is no product. Its loop has no bounds, fairness or reconnection. Its history is a copy of 110 bytes for each decision, with no index, upload or lookup. Its allocator is unsafe code, and it was trained on the workload that was measured.

## What failed, or cannot work

| Idea | Result |
|---|---|
| Prefetching the hot code before each phase | 1.00. After each wake-up too, 1.01 to 1.05 |
| Optimizing for size | 1.08 |
| Huge pages for the heap, faulted in ahead | 1.00 (0.93 to 1.10), with no faults left and 35 MB more |
| Fixed addresses | 337 against 363, and nothing after profile-guided optimization |
| Pinning replicas to cores | 319 against 339, in one noisy run. A shard on two cores fell to 9 blocks a second |
| Two of seven replicas sleep through two views, and catch up | 235 against 219, with a p99 of 223. A stable five might save 16% by estimate, but needs another pacemaker |
| The accounts' tree every few blocks | 214 against 219, without reads, which would have to wait for a root |
| One inbound bundle, or a digest for each slice | Checking slices is 6 µs, and all work on slices 24. A leader already passes on only what is new |
| Proofs for each block and cooperative | Clients get groups already. All answers are 4 µs |
| One sync a block | It saves 4%, and a vote to finalize then leaves unsaved |
| Tags in place of signatures on notarizations | By argument only: a leader that equivocates and one more liar can give one replica a quorum that it cannot show. It votes to finalize, and the view can then be neither notarized nor nullified |

## Gateways

Three shards at 3,750 a second, three runs each.

| | Gateway µs | Replica µs | p99, ms |
|---|--:|--:|--:|
| 30 gateways at 125 a second | 548, 515, 515 | 382, 357, 361 | 121 to 136 |
| Callers send batches | 511, 359, 461 | 385, 285, 356 | 129 to 143 |
| Coalesced wake-ups: `send_ahead_ms=5`, `read_ahead_ms=3` | 353, 309, 330 | 340, 293, 312 | 139 to 175 |
| One gateway for each shard, at 1,250 a second | 202, 217, 208 | 298, 305, 293 | 128 to 145 |
| Both, two runs | 146, 158 | 265, 283 | 136, 150 |

A profile of 80 gateways on saturated cores had 539 µs: the client's core 116, HTTP/2 94, API and JSON 85, signatures 65, sockets and wake-ups in the kernel 63, tokio 52, store and feed 23, links 20, and the floor's sync 19.
