# W29, W30 and W31: an export claimed more than it had

**Status.** Fixed.

**W29.** The answer named the slowest shard's end, and the rows went on to each shard's own. Now every state is read before any row.
Two tests had the bug in them: they counted a last block that was dated exactly at the end that the answer named.

That was not all. The text cut the end to whole seconds, so whoever copied it got up to a second twice. And block time can step back,
so a later block may be dated before an end that was already named. No choice of a time mends that.

| To chain by | Verdict |
|---|---|
| Time alone | Misses blocks after a step back. Kept for `--from`. |
| Segment alone | Exact, but each shard would end at another time. |
| **Time and each shard's open segment** | Exact, with one end. They are in `export.json`, which `--after` reads. |

**W30.** The default is the shards of the folder's replicas, and only `--json` said so. One function now adds what is lacking to all three commands' answers.

**W31.** Closing balances come from the states that an export has read anyway. The hard part is that these are of different blocks.

| Option | Verdict |
|---|---|
| Balances as of the period's end | Needs the entries of the open segment, to take them back, and no store has those. |
| Apply what is in flight | Works when the payer's shard was read later. When the payee's was, it has a credit whose debit no state shows. |
| Write the file whenever the sum is right | Two transfers in opposite directions cancel. |
| **Write it only when every stream's two ends agree** | Chosen. That is a consistent cut with empty channels. It needs a network at rest, as a move to a new one does anyway. |

The file is `closing.csv` and not `opening.csv`, so that an export into a network's folder replaces nothing. No operator's store has every shard of
a large network, so `--balances-only --live` reads none.

**Cost.** `--balances-only --live` took 0.4 s for 20,000 accounts and 3.4 s for two million, in a debug build on four shared cores. Those two million took 52 MB of files.

## An independent review, by a language model

**Found.** An export removed any Parquet file that was called `balances.parquet` in its folder, and replaced an export of a later format.
Each table now names its format, which also tells it from someone else's. The other three tables need not name one, since those of 0.1.0 do not.

**Held.** Three shards made by 0.1.0 were killed under load and opened by this version. Seven exports chained with `--after` under load, alternately with `--live`, had each of 8,062 entries once.
None claimed one moment while transfers ran. At rest, every closing balance matched what the callers had been told, and the manual's steps gave a new network with the same money and its freeze.
Killed under load again, the old network opened with 0.1.0, whose audit and `verify` passed.
