# Five thousand seeds with amendments

Of 5,280 new seeds, 12 failed. None showed a lost transfer, a double payment, a fork or a wrong answer. **Four showed a halt,** which [has been fixed since](seeds-with-spaced-seats.md).

Each row is `tallyport-lab sim --amendments FLAGS --seed FIRST --seeds COUNT`. A seed replays only at its own commit.

| Commit | Flags | First | Count | Failed |
|---|---|---|---|---|
| `c33d91dd` | `--gateways --returns` | 1010000 | 30 |  |
| `c33d91dd` | `--reservations` | 1020000 | 30 |  |
| `c33d91dd` | `--ground distant` | 1030000 | 30 | 1030019, 1030023, 1030029 |
| `c33d91dd` | `--campaign 30` | 1040000 | 30 |  |
| `c33d91dd` | `--gateways` | 1050000 | 30 |  |
| `c33d91dd` |  | 1000000 | 200 |  |
| `c33d91dd` | `--gateways --returns` | 1010030 | 120 | 1010145 |
| `c33d91dd` | `--reservations` | 1020030 | 120 |  |
| `c33d91dd` | `--ground distant --same-seats` | 1031000 | 150 |  |
| `c33d91dd` | `--campaign 30` | 1040030 | 100 |  |
| `c33d91dd` | `--gateways` | 1050030 | 120 |  |
| `c33d91dd` | `--ground distant` | 1030030 | 70 | 1030041, 1030044, 1030055, 1030084 |
| `c33d91dd` |  | 1000200 | 800 |  |
| `c33d91dd` |  | 1001000 | 400 |  |
| `c33d91dd` |  | 1001400 | 400 |  |
| `c33d91dd` |  | 1001800 | 400 |  |
| `c33d91dd` | `--in-turn` | 1060000 | 60 |  |
| `c33d91dd` | `--gateways --campaign 30` | 1070000 | 60 | 1070052 |
| `c33d91dd` | `--ground roomy --reservations` | 1080000 | 60 |  |
| `c33d91dd` |  | 1002200 | 400 | 1002238 |
| `57e58797` | `--gateways --returns` | 1100000 | 80 |  |
| `57e58797` | `--campaign 30` | 1110000 | 80 |  |
| `57e58797` | `--ground distant --same-seats` | 1120000 | 150 |  |
| `57e58797` |  | 1002600 | 400 | 1002907 |
| `57e58797` | `--gateways` | 1130000 | 80 |  |
| `57e58797` | `--reservations` | 1140000 | 60 |  |
| `57e58797` |  | 1003400 | 300 | 1003463 |
| `57e58797` |  | 1003000 | 400 |  |
| `18e46f85` |  | 1004000 | 120 |  |

## The failures

Each was matched to its issue by its trace.

| Seeds | What the trace shows | Issue |
|---|---|---|
| 1002238, 1002907, 1003463, 1010145 | The council changed three or more of a shard's seats beyond its last final block, and that shard made no more | [H31](../bugs/h31-left-behind-two-terms.md) |
| The seven from 1030019 | All seven seats of a shard changed, about 2 s apart, and transfers or streams were late | [T32](../bugs/t32-seats-in-a-row.md) |
| 1070052 | After an outage of 16 s, beside colluders and with a `stream_weight` of 8, two keys had no outcome in 10 s, and were still being sent | Like [T31](../bugs/t31-late-lapses.md) |

## Does the command's guard prevent T32?

`tallyport amend` then held a change of seat back until the shard has a block in its latest term, and the simulator's council did not. A temporary build, whose runs are not counted above, gave the council that rule.
Seeds 1030000 to 1030099 then all passed, where 7 had failed. But 4 of the next 300 failed with late transfers: 1030262, 1030301, 1030319 and 1030339. So the guard makes such waits rarer, and does not end them.
