# Sweeps of the simulator on format 2, with lapses and amendments

These are the first sweeps since lapses, the new client, amendments and the new pacemaker were built. Of 3,390 runs, 8 failed, and **one of those failures is open**. 1,110 of the runs had amendments.
None showed a lost transfer, a double payment, a fork or a wrong answer. The goal was 5,000 runs, and a busy machine did not reach it.

Each row is `tallyport-lab sim FLAGS --seed FIRST --seeds COUNT`. A seed replays only at its own commit, since any change of timing changes the run. 250 seeds were run at two commits.

| Commit | Flags | First | Count | Failed |
|---|---|---|---|---|
| `dc19b2e1`, with the old pacemaker | | 900000 | 200 | |
| | `--gateways` | 901000 | 150 | 901076 |
| | `--ground distant` | 902000 | 150 | 902064 |
| | `--gateways --ground roomy` | 903000 | 150 | |
| `a2fd3fe1` | | 900200 | 600 | 900753 |
| | `--ground distant` | 902000 | 100 | |
| | `--campaign 30` | 904000 | 80 | |
| `b744228f` | `--amendments` | 910000 | 40 | |
| `0c44f96b` | `--amendments` | 910040 | 260 | |
| `c7e594f2` | `--gateways` | 901000 | 300 | |
| | `--gateways --amendments` | 911000 | 200 | 911134 |
| `0ae7bdac` | `--amendments --ground distant` | 912000 | 150 | 912018 |
| | `--amendments --in-turn` | 913000 | 50 | |
| | `--gateways --ground distant` | 914000 | 100 | |
| | `--gateways --amendments --campaign 30` | 915000 | 60 | 915041 |
| | `--gateways --amendments --ground roomy` | 916000 | 100 | 916007 |
| | `--ground slow-disks` | 917000 | 150 | |
| `5635725c`, with every fix below | `--gateways --amendments` | 920000 | 250 | 920241 |
| | | 921000 | 300 | |

The table leaves out the first trials of `--amendments`, which failed on two mistakes in the new checks.
Distant sites leave little of the 10 s: the longest wait with quorums in seed 914082 was 9.7 s.

## The failures

| Seeds | Cause | What was done |
|---|---|---|
| 920241 | One key at the gateways had no outcome 10 s after quorums were back. Its gateway had just started, and waited 5 s for a pulse before the request waited almost 5 s for a start | **Nothing yet.** It is [T31](../bugs/t31-late-lapses.md) |
| 912018, 915041, 916007 | After its key was replaced, a client went on sending frames that the old key had signed. Its requests lapsed on an idle shard | `14715084` signs them again at once. All three seeds pass there, and a test of the client fails without it |
| 901076, and the fixed seed 6 | A gateway retried a request without end once it had answered 202. Behind a full stream, its caller had no outcome in 10 s | `fb92e81f` withdraws such a request when it lapses |
| 911134 | That withdrawal ends a key as `expired` before its time, which the simulator forbade | **The check changed.** It allows that only under tiny limits, with a verified lapse, and if home was not idle |
| 900753 | The simulator sent a request again after it had recorded it as lapsed, so the checker found money that nobody had sent | The simulator was mended, and the seed passes with that patch alone. No later commit takes that path with this seed, so there is no regression test |
| 902064 | With the old pacemaker, a distant shard took 4.6 s to make a block after an outage, and transfers then took over 10 s | The seed passes with the new pacemaker. The cause was not traced further |

The first guess about seed 6 was that the checker ignored lapses. It was wrong: the gateway hid them from its caller. Two other fixes were built, and lost.
`aa516129` served the proof and let the checker accept it, but the caller still saw `pending` for over 10 s. `0c44f96b` gave waiting calls a 429 while the request went on, but a 429 must never pay.

## Do the checks see anything?

Six bugs were planted, one at a time. Seeds were run in order from 0, or from 1 for the suspension, until one failed.

| Bug | Seed | Violation |
|---|---|---|
| A replica signs a lapse at once | 1 | An attempt has both lapsed and started |
| A client asks only about its first attempt | 1 | A request lapsed, and was decided with no further call |
| Leaders ignore one id in sixteen | 0 | A request lapsed while home was idle |
| A fence bars nothing | 1 | Two amendments began one epoch |
| An enactment's header need not name its amendments | 4 | Two amendments began one epoch |
| Home ignores a suspension | 1 | A suspended cooperative's transfer committed |

The simulator's links have no handshake, so no seed shows that a retired key's links close. No seed issues or redeems money, or upgrades from format 1.
