# Under amendments and liars, the tail came from wasted CPU

**Topic.** What a block costs.

**Decision.** Only the shard whose header proves an epoch tells the other shards of it. Keys for tags are agreed again only with a seat's new holder.
A final block's slices wait up to 5 ms for the tags of five replicas that are not absent from their turns. The pacemaker is unchanged.

**Status.** In force. **Both bars are still missed.**

**Key numbers.** At 40 x 7 and 50,000 a second, p99 under `amendments` fell from 665–835 to 409–458 ms. Under `liars` it is 382–417 ms, where [other seeds](../runs/cost-and-faults-in-format-2.md) had 537–778.
The healthy p99 in that record is 159–200 ms, and the bars are 1.5 and 2 times that. It was not measured again here.

## How we knew

Both schedules cost about 430 µs a transfer at 11 blocks a second, against 350 µs at 16.7 when healthy. In the simulator, where computing is free, liars raise p99 only from 117 to 186 ms
(`tallyport-lab latency --shards 8 --round-trip-ms 0 --block-interval-ms 60 --rate 3000 --faults liars`). So most of the tail is the machine's, and the pacemaker only responds to that.

| Waste | Found by |
|---|---|
| Every replica told every other of each epoch: 78,120 frames at once | Reading the code. [The design](following-amendments.md) had counted them, and thought them cheap |
| At each epoch a client agreed all its keys for tags again, seven for each cooperative | The history showed transfers *sent* 100 to 700 ms late, from one client of 400 cooperatives on a busy machine. Its thread's profile had X25519 on top |
| A slice left with the first five tags. One false tag among them costs each of the seven receivers a path and a signature | The simulator counted 5.5 signatures a transfer under liars, against 3.4 |

## Every run

A quiet virtual machine with 32 cores ran `scripts/measure NAME --seed SEED --faults FAULTS`, with at most 0.2 cores stolen and 24 to 26 busy. No transfer failed, and no run had a violation.
`6c0a361a` has the switches of the first sitting, and `6b2e8c64` those of the second, which was on another such machine. The first ran out of time, so most of its rows have two seeds and not three.

| `amendments`, 20 s, seeds 9101 to 9103 | Sitting | p99, ms | Longest, ms | Replicas' µs | Blocks a second |
|---|---|---|---|---|---|
| As it was | 1 | 835, 715, 665 | 1,840, 1,736, 1,686 | 438, 426, 419 | 10.7, 11.3, 11.5 |
| **Fewer frames of news**, alone | 1 | 462, 440 | 1,075, 1,259 | 409, 403 | 13.9, 12.8 |
| All three changes | 2 | 458, 418, 409 | 1,157, 1,208, 1,076 | 423, 413, 412 | 13.3, 14.4, 13.2 |

So keeping the keys shows no gain here, where six clients share the cooperatives. It was not measured alone. It stays because it removes work, and a type.

| `liars`, 10 s, seeds 9101 and 9102, sitting 1 | p99, ms | Replicas' µs | Blocks a second |
|---|---|---|---|
| As it was | 613, 722 | 437, 454 | 11.3, 10.1 |
| **Slices wait for tags** | 476, 526 | 429, 431 | 13.0, 12.4 |
| A peer that is caught equivocating is benched at once, and its stray votes get no answer | 563, 607 | 439, 442 | 11.1, 11.1 |
| The lab's liars keep freed memory, as replicas do | 621, 651 | 444, 455 | 10.9, 10.6 |
| The pacemaker takes three times the queueing for usual | 1,051, 1,006 | 482, 484 | 10.6, 10.5 |
| All four, and turns count as poor under pressure too | 761, 760 | 470, 473 | 12.1, 12.0 |

Benching on proof gains about a tenth. It is left out because it adds a rule to the pacemaker, and was not measured on top of the wait for tags alone.

| `liars`, 20 s, seeds 9801 to 9803, sitting 2 | p99, ms | In the first second | Longest, ms | Blocks a second |
|---|---|---|---|---|
| **The three changes** | 382, 417, 413 | 858, 943, 929 | 1,294, 1,622, 1,456 | 13.7, 12.9, 13.0 |
| Also: slices wait for all who are not absent, and a follower gets whole proofs for 1 s and not an hour | 340, 565, 358 | 757, 840, 788 | 1,600, 1,688, 1,908 | 13.7, 12.6, 13.1 |
| Also: the interval jumps by one interval at most, and not two | 436, 548, 415 | 931, 1,021, 875 | 1,662, 1,792, 1,617 | 13.7, 11.9, 12.7 |

The second row won twice and lost once, and deserves more runs.

## Wrong guesses

- **That the pacemaker slows down too early**, since six cores seem idle. With three times the tolerance the machine still showed only 26 busy cores, and p99 grew by half. Why it stops at 26 is not known.
- **That the first second pays for handshakes.** A profile showed them all before the load. [That guess had been made before](a-machine-that-runs-short.md).
- **That a wait of 5 ms harms nobody.** With syncs of 100 ms and failing leaders, a test in `slow_disks` then had 57 failed transfers. The path was not traced, and [T30](../bugs/t30-slow-disks-under-churn.md) shows that this case has no margin.
  Slices now do not wait where blocks take over 150 ms, which is the old behaviour there.

## What is left

- Under `liars` the first second has a p99 near 900 ms, and most later ones 230 to 350. In it every lease is cold, and each forger has yet to be found out by each replica. Their shares were not measured.
- Under `amendments` p99 rises to 450–680 ms about every five seconds, which is how often seats change. Four newcomers then load their state and dial 273 replicas each on the same machine. That was not traced.
- A slice can now arrive ahead of its epoch. It is dropped, its receiver asks for the news, and the next block repeats it.
