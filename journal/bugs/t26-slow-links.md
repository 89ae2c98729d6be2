# T26: links that take seconds break the 10 s, and liars can make that minutes

**Status.** Open. Fixed for links of up to 1 s, and open for slower ones. [The last section](#with-the-present-pacemaker) has the present figures. The entries on [T18](t18-spent-waits.md) and [T20](t20-forgotten-overtime.md) had these stalls, and the known issues did not.

**How it shows.** A shard has the timing of one site, and two replicas are down. Its links then turn slow. The table has eight transfers in a row, from one run each in simulated time.

| What is slow | The first transfer | The next seven |
|---|---:|---:|
| Every message, by 0.5 s | 10.75 s | 2 to 8.75 s |
| Every message, by 1 s | 21 s | 4 to 6 s |
| Every message, by 2 s | 56 s | 8 to 28 s |
| Every message, by 5 s | 163 s | 20 to 106 s |
| Blocks, by 4 s | 33 s | 8 to 8.25 s |
| One replica's messages, by 4 s | 41 s | 4.5 to 24 s |
| The same, but the other two lie, and seem to come back again and again | 240 s | 8 to 25.5 s |

With votes of 8 s such liars kept a shard from a final block for 2,066 s, as T18's entry records. A deployment allows round trips of 200 ms at most. But the promise asks only for five correct, connected replicas, and each row has them.

**Cause.** Overtime doubles only after 9 views that were too short, and a peer that seems to come back cancels some of it. Once it has grown, the views of replicas that are down can last longer too.

**Attempts.** None was made under this id. Waits that grow sooner, or that returns cancel less, are waits that liars can [spend](t18-spent-waits.md) on quick links. That entry has the rules for returns that were tried: none cured these stalls, and one made them hours long.
No rule can keep the 10 s on every link, since a transfer needs a block and two rounds of votes.

**Tests and cost.** In `overtime::`, `the_first_transfer_after_links_have_turned_slow_is_in_time`, `so_is_each_once_the_waits_have_grown` and `so_is_one_while_liars_keep_the_waits_from_growing` are marked. No fix is in force, so there is no cost.

`thin_links::nor_can_they_if_those_blocks_took_six_seconds` is marked too. It is what remains of T18: when such links turn quick, two liars make a transfer take 13.25 s.

## With the present pacemaker

All of the above is older than [agreement](../decisions/a-view-ends-by-agreement.md). With that, the four marked tests took 11.5, 10.25, 25 and 13.25 s. A line for each view showed four causes.

**1. All five voted for a block, and then gave it up. This is fixed.** On links of 1 s everyone says that it is out of time long before the block arrives. Those words came just behind the block, and a second ahead of the votes.
So three blocks in a row were notarized and not final, until the wait had grown. Now a replica that has voted for the block waits as long again as the agreement took, up to the limit of 2.5 s.
That measures the links with no new message. Liars cannot lengthen it while four correct peers are prompt, and the bound on a view is the same. The transfer takes 4.5 s, and `the_first_transfer_after_links_have_turned_slow_is_in_time` passes unchanged.

**2. Links of 2 s leave no time.** A transfer waits 4 s for the view under way, 2 s for a dead leader to be skipped, and 6 s for its block and two rounds of votes. The test's transfers come 2 s into a view, and take 8.25 to 10.25 s.

**3. Liars hold a view to their own share of the wait,** which grows by a third of the time. So a wait of 4 s takes them 12 s to earn, besides their own turns. A correct replica that comes back needs the same power, or liars would [spend](t18-spent-waits.md) long waits.

**4. Two liars each spend a wait of 6.5 s** when slow links turn quick.

| Attempt | Result | Why it was not kept |
|---|---|---|
| The rule of 1 without the limit | On links of 2 s the first transfer came sooner, and the next took 28.5 s | It was no cure, and a view would lose its bound |
| Votes go to everyone while blocks take over 1 s | Still 10.25 s in case 2 | No gain |
| Shares grow three times as fast | 32 s in case 3 | No gain |
| The view after the only lost one has just the limit | 9.25 s in case 4 | It would pass that test, but the first liar still has a whole wait, so blocks of 7.5 s fail alike. On links that stay slow, one lost view would cost two |

Cases 2 to 4 keep their marked tests, and take 10.25, 25.5 and 13.25 s.

**A view that has no quorum left.** With this fix and H19's, seed 122095 of the simulator broke the 10 s, where it had taken 9.5 s without this one. Beside a dead replica, two had voted to nullify a benched leader's view, and the other four had taken its block.
They waited 1 and 1.5 s in two such views, for votes that could not come. A replica is now out of time once three peers have voted to nullify or hung up, and at least one has voted. That still takes agreement, and any vote from a peer undoes its hanging up,
so a slow replica is never taken for dead. The seed then took 7.0 s.
At first this also held in a stall, and two tests of `comebacks` then did not end. So it needs a peer that has won its last turn. The sweep below was made before that condition.

Each cell is the longest wait, in seconds, of `tallyport-lab sim --seed 710000 --seeds 60`. No seed had a violation, so this shows no harm, and no clear gain. The first two rows had an early form of H19's fix.

| Rules | `--campaign 40` | `--gateways --strict --ground distant` | `--ground slow-disks` |
|---|--:|--:|--:|
| Neither | 8.1 | 9.4 | 8.2 |
| The first | 8.0 | 8.0 | 8.5 |
| Both | 8.8 | 8.1 | 7.8 |

**Safety and cost.** Both rules only say when a replica gives a view up, which decides nothing that is safe. A replica of 0.2.0 gives up when it did before, so a shard that needs its vote gains nothing. No message or format has changed.
The scenario in which a late vote has the slack to come back now has its peers' agreement come at once, since a late agreement is the new rule's case.

An independent test, by a language model, read both rules and found nothing. Its runs for [H19](h19-three-fast-clocks.md) had liars beside dead replicas, but no slow links.

**Since then.** The [quicker recoveries](../decisions/the-ten-seconds-after-an-outage.md) tried shares that grow only in lost views, and needs that double later. With both, cases 2 to 4 took 10.25, 24.5 and 13.25 s, so neither helps here.
