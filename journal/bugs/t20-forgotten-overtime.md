# T20: a shard whose blocks stayed slow stalled after every pulse

**Status.** Fixed.

**How it showed.** While blocks took 4 s to arrive, every third transfer took 38 s, or about 60 s with two replicas down. Nobody lied.

**Cause.** A pulse took all overtime away, although its blocks had become final only thanks to it. The shard then lost 18 views or more while overtime grew again.

**Fix.** Each replica notes how much overtime each leader's latest view needed. A pulse cuts overtime down to what five of its leaders needed, and plain mode lasts until that is none.
Five correct leaders that are quick take it away in one rotation, so liars cannot keep it. A shard that needs only one or two slow leaders keeps it too.

These are 20 transfers in a row, after 30 s of slow blocks. They took the same with no replica down and with two.

| Blocks take | Longest transfer |
|---|---|
| 1.2 s | 2.5 s |
| 2.5 s | 5.25 s |
| 4 s | 8.25 s |

A fuzzer also gave each link a lasting delay of up to 5 s for some kinds of message, with two replicas down or lying. In 40 runs of eight transfers, the longest took 118 s before the fix and 23 s after it.
With a [rule for returns](t18-spent-waits.md) that was later undone, two of 60 runs with liars had waits of 68 to 107 s among their first seven transfers, and none over 15 s in the next 33.

**Test.** `thin_links::a_shard_whose_blocks_stay_slow_does_not_stall_again_and_again`, which was marked.

**Failed attempts.** At first a pulse also forgot who had come back, as soon as no overtime was left. A liar could then cancel overtime after each pulse, and one of the 40 runs stalled for 68 s again and again.
The count of returns now lasts until five leaders have needed no overtime.

**Cost.** A slow shard stays in plain mode, and sends every vote and certificate to everyone. Its overtime is open to [T18](t18-spent-waits.md) at all times, where it was so only after each stall.

**Left, as [T26](t26-slow-links.md).** The first stall, in which overtime grows, is as long as ever. Liars can bring it back a few times by seeming to return, or by helping to a pulse with quick blocks of their own and then stopping.
Overtime stops growing once three leaders have final blocks. In one of the 60 runs, with no liar, every other transfer took 31 s. Its links took up to 5 s, and two replicas were down.
A rotation took 42.5 s, of which 16 s went on giving up those two leaders' views. In two more views a replica gave up just before the last vote came, so their blocks were final only with the next leader's.
