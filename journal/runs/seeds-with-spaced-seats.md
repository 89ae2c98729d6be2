# Seeds with changes of seat, once replicas space them

Each row is `tallyport-lab sim --amendments FLAGS --seed FIRST --seeds COUNT`. The simulator's council has no guard of its own.

## While the fix was made

All of these have `--ground distant`.

| Build | First | Count | Failed |
|---|---|---|---|
| `390b6090` | 1030000 | 100 | 7 |
| A change waits for the last, and for eight blocks | 1030000 | 400 | 1030153, 1030188, 1030295, 1030390 |
| It is also passed to every shard | 1030100 | 300 | None |
