# The main job on 37 machines, with callers apart, and then over narrow lines

**Finding.** With a machine's power cut and a site's loss and return, no transfer failed, and p99 was 275 to 311 ms against 356 and 358 for 61b9ab97.
**With the lines between sites capped at twice their load, [the network collapsed](../bugs/t119-a-return-over-narrow-lines.md) when that one machine came back.**

**Status.** A record, of `e86adf40`.

## The questions

1. With 400 gateways at 50,000 a second in four sites, a machine's power cut and a site's loss and return, does any transfer fail, and is p99 below that of 61b9ab97? One machine cannot carry 280 replicas and 400 gateways.
2. Do [two paths and two relays](../decisions/the-tail-between-sites.md) lower it? The simulator charges nothing for a packet.
3. Does it hold when lines have only twice the room that they need, and a cooperative moves?

## The runs

They are in their order, and times are in ms. The checker found no violation in any of these eight, and none of 2.25 million transfers failed in each.

| Build | Seed | p50 | p99 | Longest | The return's worst second | Busy cores: replicas; gateways | Stolen: replicas; gateways; callers | Mbit/s on a line |
|---|--:|--:|--:|--:|--:|---|---|--:|
| This one | 8101 | 121 | **311** | 1,147 | 185/660 | 46; 41 | 4.1; 1.6; 0.6 | 62–70 |
| 61b9ab97 | 8101 | 121 | **358** | 1,513 | 274/826 | 42; 31 | 5.8; 3.9; 2.6 | 62–70 |
| Both settings | 8101 | 130 | **402** | 1,574 | 240/964 | 56; 46 | 11.6; 5.1; 3.0 | 108–129 |
| `two_paths` | 8101 | 133 | **319** | 1,116 | 172/613 | 51; 42 | 9.1; 10.7; 3.9 | 85–112 |
| This one | 8102 | 126 | **286** | 727 | 147/416 | 47; 41 | 9.4; 5.7; 3.5 | 66–74 |
| 61b9ab97 | 8102 | 124 | **356** | 1,405 | 253/782 | 42; 31 | 7.2; 5.5; 2.8 | 62–66 |
| `two_paths` | 8102 | 122 | **266** | 745 | 129/305 | 50; 41 | 8.3; 4.1; 1.3 | 82–101 |
| This one, logging each block's steps | 8103 | 122 | **275** | 866 | 142/431 | 47; 39 | 6.4; 3.0; 1.7 | 64–70 |

- **The hosts took 3 to 9% of the replicas' cores,** where they took about 25% when 61b9ab97 had 780 ms and 129 failures. So these runs do not show that those failures are gone.
- With the site out, a typical second's p99 was 230 to 300 ms, no worse than before the cut. The power cut added up to 70 ms for one second.
- **Gateways' machines were 30% busier than with 61b9ab97,** and replicas' 10%. We did not find out why. [The midway frame](../decisions/a-frame-midway.md) explains about a third of the first.
- [Each second's figures and steal time](callers-apart-and-narrow-lines.txt) are kept, for all ten runs.

## Where the time goes

This is the last run above, by [`scripts/timeline`](../../scripts/timeline). Half of the commits took 122 ms, 90% took 187, 99% took 271, and the last 866. With no stalls, an ideal run in the same slots takes 83/160.

| Phase | Typical | Typical across shards | The slowest 1% |
|---|--:|--:|--:|
| To home's block | 63 | 56 | 126 |
| Home's consensus | 43 | 42 | 58 |
| To the last shard's block | 1 | 19 | 55 |
| That shard's consensus | 2 | 44 | 54 |
| The answer | 14 | 13 | 26 |

Of the slowest 1%, 41% waited for a view that was lost or skipped, 27% had a payer on another shard, and 11% missed a block. A replica waited for a slot or a plan for 50% of the time, and for votes for 41%. It synced for 6%, and checked and executed for 3%.

## Method

16 machines ran replicas and 12 ran gateways, with 8 cores each. Eight of 4 cores ran the callers, and one more judged. They were virtual, in four sites 20 ms apart, and their traffic went through tunnels on their own cores, which counts as busy. Their speeds differ by up to a factor of two.
`clearing` ran for 45 s on 40 shards and 20 million accounts. One replicas' machine lost power, with its unsynced writes, from 9 to 12 s. One site's replicas were cut off from 20 to 30 s. Both builds were optimized without LTO.
[`apart.sh`](../scripts/machines/apart.sh) makes one run, and [`rehearse.sh`](../scripts/machines/rehearse.sh) a small one on one machine.
