# A network of the last release upgraded under load, and switched to format 4 during a move

Nothing was lost or paid twice. The runs were made by a language model, with test builds, on four cores of a crowded machine. So their times are no measure of speed.

## Real processes

Release 61b9ab97 made a network of two shards and four cooperatives, with a gateway for each. Twelve callers paid without a pause, under dated and undated keys, and a third of the payments asked for the full vote.

1. The new command and a new gateway read accounts' statements from the old replicas, which counted no malformed message. `amend format 4` was refused, and named them.
2. The replicas were restarted on the new release, one of each shard at a time, and then three of the gateways. The fourth stayed on the old release to the end.
3. The council began copies of two cooperatives, switched format 4 on, and then moved both.
4. All replicas were killed at once, and started again.
5. New gateways took repeats of 300 keys, and gave every statement.

| First format | Payments | Not committed | Longest wait |
|---|--:|--:|--:|
| 3 | 5,012 | 0 | 1.7 s |
| 3 | 4,753 | 0 | 1.4 s |
| 2, by way of 3, with dated keys only | 4,981 | 0 | 1.2 s |

Each payment had exactly its two entries, every balance was what the answers implied, no booked date fell, and the audit balanced.

## The simulator

Its council switches from format 2 or 3 to format 4 in the midst of faults, beside liars. It runs one program, so it shows the switch and not the change of release.

| `tallyport-lab sim --amendments --moves` and | Seeds | Passed |
|---|---|--:|
| `--switch --add-shard --agent` | 60 from 41100000 | 60 |
| `--switch --reservations` | 140 from 41000000 | 140 |
| `--switch --add-shard --reservations` | 60 from 41300000 | 60 |
| `--add-shard --gateways`, in format 4 from the start | 60 from 41200000 | 55, and then 59 |

The failures were [three flaws in the new rule for launches](../decisions/where-a-booked-date-begins.md#a-new-cooperative), which were fixed. The last seed passed after the third fix, and only the row of 41300000 was run whole on that final code.
Seed 7700034 no longer fails on the code before format 4 either, so it shows nothing now.
