# A replica follows an account's links, and proves each entry alone

**Topic.** The archive

**Status.** In use, in format 3.

**Decision.** One question, `Trail`, brings up to 32 of an account's entries, each with a path of its own. The reader asks the replicas in turn, and checks the answers on its own thread.
Whatever a trail does not bring is read by number, as before. No stored or certified byte changed.

**Key numbers.** Of 100 uncached statements offered a second, 97 to 100 are answered, where 7 or 8 were. A gateway spends about 7.5 ms on one of 75 entries, where it spent about 40.

## The problem

[The target](readers-never-hurt-payers.md) was 100 statements a second for accounts whose entries a gateway has not cached, and 4 to 14 were answered. A statement [follows its account's links](statements-by-links.md), and each link was a question of its own.

A profile of the gateway had no peak. Signatures took about a fifth, and the rest was decrypting, decoding, hashing, copying and freeing. Over 80% of it was on the thread that also handles payments. There were four causes:

1. Each link brought a whole extract of up to 256 entries, of which one was wanted.
2. Each took a round trip. At 200 ms, 75 entries take 15 s by arithmetic alone.
3. Four reads were open at once, and each went first to the same replica.
4. Answers were checked in the client's core. So lifting the third limit would have taken the time from payers.

## The options

| Option | Verdict |
|---|---|
| More reads at once, checked outside the core | [Tried earlier](readers-never-hurt-payers.md#the-limit), and dropped. It gave 13 a second, since the first two causes remain |
| Keep the other 255 entries of each extract, or the headers that have been checked | Not built. The benchmark's history would fit in memory, so it would have met the target and helped no real statement, which is of history beyond 20 million entries |
| Let concurrent statements share one pass through all entries | Not built, for the same reason |
| Prove entries by the catalog's chain, with no certificate each | Not built. It needs a new kind of proof, and certificates checked 32 at a time turned out to be cheap enough |
| **A trail of single entries, each with its certificate** | Chosen |

## How it stays safe

- A credit's proof already had a path to one line, but it hides the balance and the link behind the line's blind. An `EntryProof` also opens that blind.
- The reader works out each entry's number from the link before it, so a replica can leave none out.
- **A trail only saves work.** Former homes, pruned entries, blocks of format 1 and certificates of retired keys all end it, and the old path deals with them. So none of their rules exists twice.
- A replica does not check what it takes from the store for a trail, which would cost it a certificate for each entry. The reader therefore shuns nobody for a false trail. It leaves that replica out for 10 s, and if all are false its read by number has the damage found.
- A replica does the work on its history's thread, on the cooperative's account for history, so the old bound of half of one thread holds.
- A busy account gets one trail for each read forward, as it got 32 links. Only a quiet one gets four.

## Figures

One shard has seven cores of a virtual EPYC, and four gateways two more, beside 2,000 payments a second. History is 480,000 transfers in a folder, and an account has about 75 entries. The commit that added trails and its parent ran three times each, in turn.

    LENGTH=10 ACCOUNTS=3200 REPLICA_CORES=0,1,2,3,4,5,6 GATEWAY_CORES=8,9 LOAD_CORES=12,13,14,15 python3 journal/scripts/readers/readers.py 24000 20 \
        none:0 account:100:64 account:300:32 old:1000

| Reads offered | Answered a second: before | After | Their p99 in ms: before | After | Own payers' p99 in ms: before | After |
|---|--:|--:|--:|--:|--:|--:|
| None | | | | | 25, 71, 27 | 25, 30, 30 |
| 100 statements a second | 7, 7, 8 | **100, 99, 97** | 5,120, 5,460, 5,000 | 111, 128, 271 | 60, 65, 32 | 24, 28, 32 |
| 300, with 32 at once | 7, 4, 15 | 59, 119, 88 | 4,680, 5,040, 2,480 | 930, 367, 516 | 43, 39, 27 | 78, 29, 39 |
| 1,000 old ids | 1,000 each | 1,004, 1,000, 1,000 | 13, 19, 12 | 57, 13, 21 | 25, 33, 24 | 83, 25, 41 |
| CPU steal time of the whole run, in seconds | 44, 161, 0.1 | 101, 0.1, 53 | | | | |

- **Only one run of each was quiet:** the third before, and the second after. The 59 a second and the payers' 78 and 83 ms are from the end of the run with 101 s of steal time. Lookups did not change, and suffered there too.
- **The target is met with little to spare, and on more cores than before.** The earlier figures had four cores for the replicas. At 100 a second they now use 4.9 to 5.7, so four would not have been enough.
- About 7% of the statements can be found among the 16,384 entries that the gateway remembers.
- The slow version's rate is coarse, since few of its calls end within 10 s.
- The parts were not measured one by one. A bucket, distant sites and small blocks were not measured at all.

[`trails.py`](../scripts/readers/trails.py) ran for 90 s on a busy machine, while 30 replicas were killed or paused, two at a time. All 1,548 statements agreed with the cooperative's whole statement, none was refused, and all 90,000 payments committed.

## The limit

**The replicas are now the bottleneck, and their work for a statement has hardly fallen:** it is about 45 ms. For each entry a replica reads three ranges of a segment, decodes the block's records and hashes one group.
In a profile on a busy machine the largest items were switches between threads, and then copying and checksums. A folder's store takes two trips to another thread for each range.

Keeping the last segment's parts during a trail would about halve those reads here, where 75 entries lie in about 50 segments. It was not built, because a real account seldom has two entries in one segment.
A cooperative that has moved still reads its former homes' entries one by one, and so does a network in format 2.

## Wrong guesses

- The earlier entry expected certificates alone to fill a core at this rate. The gateway's whole work for 100 statements a second took 0.7 to 0.8 cores, on a processor with AVX-512.
- The first plan had 128 entries to a question. That would have made a busy account's old month pay for four times as many useless links, and a replica's account overdraw by more.
