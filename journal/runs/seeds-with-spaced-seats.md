# Seeds with changes of seat, once replicas space them

Each row is `tallyport-lab sim --amendments FLAGS --seed FIRST --seeds COUNT`. The simulator's council has no guard of its own.

## While the fix was made

All of these have `--ground distant`.

| Build | First | Count | Failed |
|---|---|---|---|
| `390b6090` | 1030000 | 100 | 7 |
| A change waits for the last, and for eight blocks | 1030000 | 400 | 1030153, 1030188, 1030295, 1030390 |
| It is also passed to every shard | 1030100 | 300 | None |
| The same | 2030000 | 300 | 2030080, 2030217, 2030238, 2030246 |

That build passed 700 seeds from 2000000 with no flag, and 60 from 2010000 with `--gateways --returns`.

## With the whole fix

Two faults of the pacemaker were [fixed next](../bugs/t32-seats-in-a-row.md). Seeds 2030080 and 2030238 then passed, and so did [the twelve that had failed](five-thousand-seeds.md), though a seed does not replay across commits.

| Flags | First | Count | Failed |
|---|---|---|---|
| | 2001000 | 150 | |
| `--reservations` | 2020000 | 60 | |
| `--campaign 30` | 2040000 | 30 | |
| `--in-turn` | 2060000 | 20 | |
| `--ground distant` | 2031000 | 400 | 2031033, 2031398 |
| `--ground distant --same-seats` | 2032000 | 200 | |
| `--ground distant`, after other fixes | 2033000 | 350 | 2033055 |

No seed on this page halted a shard, or failed a check of safety.

| Seeds | What the trace shows | Issue |
|---|---|---|
| 2030217, 2031033, 2031398 | A seat changed while the load of an outage was being worked off | [T48](../bugs/t48-a-seat-just-after-an-outage.md) |
| 2030246 | No seat changed in those 10 s. After power cuts, correct replicas had two correct leaders on the bench, while two liars stalled. The shard made no block for 8 s | Like [T10](../bugs/t10-refusals-with-room.md) |
| 2033055 | Requests lapsed before any seat had changed | [T50](../bugs/t50-lapses-beside-two-new-keys.md) |
