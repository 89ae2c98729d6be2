# H19. Three fast clocks stopped a shard that had two more faults

**Status.** Fixed, by [the fifth fix](#the-fifth-fix). The fix of [W10](w10-late-keys.md) brought it. Clocks that are only half put right are now [H82](h82-clocks-half-put-right.md).

**How it showed.** Three replicas' clocks were two minutes ahead, and those three had started after two others died. The shard made no block
in the two minutes for which it was sent transfers. Once the clocks were put right, the next transfer committed, with no restart. A transfer also got
no outcome in its 10 s when two liars told those three the same fast time, and said nothing else.

**Cause.** A replica calls a block overdue if five clocks say so, and a peer that it has never heard counts as agreeing with it. So each of the three refuses a correct
leader's block that starts a fresh request. The two with right clocks refuse the blocks of the three, which are dated ahead. The shard needs all five votes.
With the rule on overdue blocks switched off, both tests pass: the three vote for the blocks of the two.

**No rule lets that request commit.** Take two runs. In the first, replicas 0 to 2 restart with clocks that are two minutes ahead, 3 and 4 are right, and 5 and 6 are dead. In the second the whole shard was down for two minutes. Replicas 0 to 2 are right,
3 and 4 lie that no time has passed, and 5 and 6 have not started yet. The three have the same disks, clocks and messages in both runs, so they vote alike. In the second run the request has expired, and W10 forbids their vote.
So in the first it cannot commit either. If 3 and 4 bear the fast clocks out and say nothing else, the twin run has two correct replicas whose other messages are late, and 5 and 6 as its liars.
What is promised is a certified outcome, and an abort is safe in both runs. So the two must give way to the three.

**Fix.** All of it is in `crates/replica/src/pacemaker/clocks.rs`.

- A replica tells its peers how far it finds that five clocks have come, and calls a block overdue only by a date that five replicas find so. These are the two rounds of a reliable broadcast: if one correct replica refuses by a date, three correct ones have told it to everyone.
- A replica that has heard such a date from three peers for 3 s votes by it. One of the three is correct and has five clocks for it, so a wrong date still needs three wrong clocks while the correct replicas hear each other.
  The wait keeps out a fast replica that has just started, and has heard nobody.
- Nobody steps back from a date that three clocks still show. Otherwise the liars could take their word back, and four replicas would want a step that three refuse.

The shard then does what it does with five fast clocks. A request that is dated by a right clock is aborted as `expired`, and `tallyport status` names the wrong clocks. Once they are put right the date steps back.

**Tests.** In `late_keys`, `so_do_three_that_have_never_heard_two_peers` and `so_do_three_whose_clocks_two_liars_bear_out` asked for the commit that is ruled out above. They now ask for a certified abort within 10 s, the commit of a request that has the shard's date,
and a commit once the clocks are right. Four more are new: `the_date_stays_right_if_one_of_the_three_has_heard_them`, `the_liars_cannot_halt_the_shard_by_bearing_out_only_some_of_them`, `nor_by_taking_their_word_back`, and
`two_liars_and_one_fast_clock_cannot_move_the_date`, which guards the old bound.
A lone replica whose clock is behind now votes by its peers' date, so `overtime::nor_while_its_clock_was_wrong` keeps their true readings from it.

**Failed attempts.** Counting an unheard peer as bearing nothing out let two liars commit an expired request. Letting a leader date its block by three peers' word, and not only vote by it, failed `three_wrong_clocks_do_not_move_a_correct_one`, and is not needed.

**Cost.** There is a new message, `FastClock`, which a replica sends in place of `Clock` while five clocks do not bear its own out. Two liars and one wrong clock can now keep a wrong date going, though not bring one about; before, they could halt such a shard.

## What the first fix missed

**It reopened W10.** One correct replica with one slow link found two liars and a third peer behind, and said so. With the liars that made three, so every replica excused an old block, and a key that was 4 s late committed.
Before the fix that took three correct replicas with a slow link each. The broadcast lacked its third rule: a replica now also tells a date that three peers insist on, as far as its own clock has come.
`two_liars_and_one_slow_link_cannot_commit_an_expired_request` failed before. Two slow links can still be enough, since a replica at the end of one may then hear only two peers insist.

**Two liars and one fast clock could move the date.** A replica that has just started takes every peer to agree with it, and peers tell their clocks only in their turns, or every 2 s. At 200 ms apart that took longer than the wait of 1 s.
The wait is now 3 s, and only a later reading ends it, so silence is not insistence. `nor_can_they_while_it_has_yet_to_hear_its_peers` failed before. The cost is that three fast clocks can stop such a shard for up to 5 s, and not 1 s.

**Two tests had stopped testing their fixes.** In `so_do_two_whose_clocks_two_liars_bear_out` the liars sent `FastClock`, which the test dropped, so they bore nothing out. It now fails again if four clocks are enough.
In the test of four clocks that were set back, the date stayed right even after the stall that had been added, and the test passed without the rule on steady readings. It is back as it was,
and `nor_one_that_stalled_for_as_long_as_they_were_set_back` asserts that the date follows the four. That one fails without the rule.

**So had a third.** `overtime::nor_while_its_clock_was_wrong` passes without the rule that a peer with a wrong clock counts as out. All five correct replicas give up each view at once there, so the liars' votes come after it has ended.
The liars then seem to have been out, and cancel overtime themselves by leading. In `nor_if_only_its_clock_shows_that_anyone_was_out` their votes come first, and that test fails without the rule.

## What the second fix missed

Two liars could still stop a shard that has fast clocks, in three ways. Each time a transfer had no outcome in its 10 s.

| Fast clocks | The liars | Why no block with a request had five votes | Test in `late_keys` |
|---|---|---|---|
| Three | Bear them out once, and then tell the true time unsteadily | The three called such blocks overdue by the furthest readings. But every leader, those three too, dated its block by the latest ones | `nor_by_taking_it_half_back` |
| Three | Also give their word to one of them and take it back, every 1.2 s | That one told the fast date often enough for the other two to refuse blocks, and never for the 3 s after which it is followed | `nor_by_giving_it_and_taking_it_back_again_and_again` |
| Two | Bear them out to everyone | Every leader's median was fast, and three voters refused it. This is older than the fix of W10 | `nor_by_bearing_out_two_fast_clocks_to_everyone` |

**Fix.** The cause is that leaders dated blocks by one thing and voters judged them by another. A leader now dates its block no earlier than the date that it says five clocks have reached, and goes far beyond its own clock only as far as three peers say so.
A replica goes on telling such a date for 5 s after it last found it, and dates by it for 3 s more, since its peers may still hold it to that. It keeps no date in the first 5 s in which it hears peers, when it may only have yet to hear the rest.

All three tests failed before, and the second fails without the 5 s. Liars that told each replica the fast or the true time by a random pattern were also tried, in 200 runs of four transfers for each of one, two and three fast clocks. Every transfer had its outcome in time.
Without the 5 s, 70 of the 800 with three fast clocks had none.

**Cost.** Two liars now need to bear three fast clocks out only for a moment, to bring the wrong date about. No message or format has changed.

**What is left.** If the date is already fast, and only one or two correct clocks still show it, two replicas that are down or lie stop the shard until those clocks are put right. A step back takes five clocks, or liars and one slow clock could set the date back.

## What the third fix missed

**It brought wrong dates about that the second had kept out.** A replica takes a peer that it has never heard to agree with it, and went on telling such a date for 5 s after it had heard better, if it had waited over 5 s for that.
So three fast clocks moved the date with no liar, just by starting 10 s before the other four. So did two liars and one fast clock, which had started out of reach of the other four. A transfer was then aborted as `expired`, 10 s after everyone was in touch.

A peer's first reading now ends whatever date a replica keeps, since it takes no word back. That replaces the rule on the first 5 s.
`three_fast_clocks_do_not_move_the_date_by_starting_first` and `nor_once_it_hears_peers_that_were_out_of_its_reach` pass before the third fix, fail with it, and pass now.

**Within two faults nothing was found.** In 400 random runs of four transfers, any two replicas lied about the date or had clocks that jumped either way, and single replicas or the whole shard started again. Every transfer committed,
within 4 s before this change and 3 s after it, and the date was never ahead when one did.

**It left a lie that keeps moving.** Two liars bear three fast clocks out by 70 s, and by 0.3 s more each second. The three refuse blocks by that date, and never tell one date for the 3 s after which it is followed. The transfer has no outcome in its 10 s.
`nor_by_bearing_out_a_little_more_each_second` shows it, and failed before the third fix too. Two liars that first speak just as three fast replicas have started again also held a transfer for 12.25 s, at 5 of 35 timings, before this change and after it.

## The fourth fix

**Cause.** Voters waited for a peer's date to hold still, and liars could move it. But the wait is only there to let a peer that has just started hear the others.
And liars cannot move the date beyond what three correct clocks show, since it is the fifth of seven.

**Fix.** The wait is now for the peer: 3 s since its link last closed, or since it was last silent for 5 s. A replica is *outrun* once three such peers have told any dates beyond its tolerance. For 8 s it then votes by what three clocks show,
as it already did once one such block had been accepted. A leader's date is never far from what it finds five clocks to have reached, or three peers do if it would vote for that or no peer shares its clock. The rule on overdue blocks is untouched.
With every clock right, no correct replica tells a date beyond another's tolerance, so nobody is outrun.

**Tests.** Four in `late_keys` failed before: `nor_by_bearing_out_a_little_more_each_second`, `nor_by_bearing_out_each_of_them_in_turn`, `nor_by_telling_leaders_a_date_that_no_voter_follows`,
and `nor_by_first_speaking_just_before_they_would_be_followed`, which is the case of 12.25 s.

Liars were also played at random, by a test that was not kept. It drew the replicas' places, equal or unequal errors, restarts, links that close, and six kinds of lie.

| Random runs | Before | After |
|---|---|---|
| Three fast clocks: transfers over 10 s, of 1,600 | 206, some with no outcome in 20 s | None. The longest took 8.75 s |
| Three unequal fast clocks that have just started again: transfers over 10 s, of 2,000 | Not run | One, of 10.25 s |
| None, one or two fast clocks: the longest of 400 transfers each | Not run | 1, 2.5 and 3 s, and all committed |
| Liars that vote, restarts, and one fast clock: runs in which the date moved, of 100 | None | None |
| The same with two fast clocks | 66 | None |

**Cost.** No message or format has changed. While three clocks are ahead, liars can bring the wrong date about at once, and not after 3 s. A leader goes by a slow clock if two liars bear that out, though it steps back to no such date.

**It left one lost round after a restart.** While the three have just started, nobody can follow them, and views grow to 1.5 s. Liars can then bear out one of the three, and repeat its word to each leader alone, so that voters refuse those leaders' dates.
The last leader's block they make overdue on its way, by bearing out the other two. That has everyone outrun, so the next correct leader succeeds. The transfer took 13 s, as
`nor_can_they_make_a_transfer_late_by_spoiling_a_whole_round_after_a_restart` shows. Without the restart the same round cost at most 3 s.

Three rules for a leader's date were tried in turn, and left two, one and one of those 2,000 transfers late. The date that all would accept is the third highest that correct replicas tell, and a leader cannot know which two of seven words to leave out.
That is no proof that no rule works. Shorter views after a restart would also do, and were not tried.

## An independent attempt on the fourth fix

It found nothing that the fix had made worse. A test that was not kept made 105 runs, with the fix and without it. They crossed seven sets of clocks, with up to three that were 30 s slow or two minutes fast,
with two liars that told a slow or a fast time and voted or did not, or no liar, and with a stall, a restart of the whole shard, or neither. Each transfer had the same outcome both ways. With every clock right, all committed within 0.5 s.

- Slow clocks can hold the date back after an outage, with the fix and without it. That is [H24](h24-slow-clocks.md).
- The three wrong clocks that move the date ahead need not agree: two slow ones and one fast one will do, with two liars. That too is older than the fix.
- By reading, no restart, pause or partition can have a replica outrun while all clocks are right, since nobody tells a date beyond its own clock. A link that is replaced counts as closed, so no restart goes unnoticed.

Starved machines and distant sites were not tried.

## The fifth fix

**How it showed.** `late_keys::whenever_that_restart_comes` plays the spoiled round at 26 timings. At 16 of them the transfer took over 10 s, and up to 15.75 s.

**Cause.** A line for each view showed that every lost view doubled the next waits, and that leaders and voters still went by different things. A leader took the fast date from three peers' word, of which two were lies told to it alone.
It did not pass that word on, so no voter came nearer to following, and the liars could do the same to the next leader.

**Fix.** The broadcast is now a whole one.

- Every replica repeats what three peers insist on, even beyond its own clock, as far as three clocks show it.
- A leader dates its block by the *common* date, which five replicas tell. Voters already called blocks overdue by that. A date that is common for one correct replica becomes so for all, so liars can spoil one view with it, and not a round.
- Insisting has one meaning, where it had two: telling a date after 3 s in touch.
- While a view is late and some peer's clock is far off, clocks are told in each heartbeat. At one reading in 2 s, those 3 s were up to 5.
- A clock that has been set is told at once, and not at the next tick.

**Why it is safe.**

- *Expiry.* A block is overdue by the fifth latest date that is told. Repeating only raises what a replica tells, so it excuses no block.
- *A date that is ahead.* The first correct replica to tell one has found five clocks for it after 3 s in touch. That and two liars already had every voter outrun, so it takes the same wrong clocks as before. What a voter follows is now also bounded by what three clocks show.
- *Steps back* need the same votes. *Leases* are timed without any date. *Lapses and final statements* go by what blocks execute to, which is unchanged.
- *Beside replicas of 0.2.0.* No message is new. The second date of `FastClock` can now be the later one, which they read as any other word. They repeat nothing beyond their own clocks, so a mixed shard is as safe, but gains little.

**Figures.** The 26 timings now take 3.25 to 6 s. Each row below is 1,000 transfers beside three fast clocks and the random liars of `nor_by_lying_at_random`, on seeds 5000 to 5499, which had not been used to choose anything. The earlier rules were played by a switch.

| Replicas with the fix | Over 10 s | Longest, s |
|---|--:|--:|
| None | 11 | Over 40 |
| Three of seven | 8 | Over 40 |
| All | 0 | 5.25 |

With two fast clocks all of 400 committed, within 2.75 s. On seeds 1000 to 1599, before the rule on heartbeats, three of 1,200 were late. The two that were traced were H82, and so were three of the mixed shard's.

**Failed attempts.** With the first two rules alone, a wrong date outlived its clocks by a tick or two, and three tests had a request aborted just after the clocks were right. Bounding only the leader's date by three clocks mended none of them.
Counting the word of peers that had only just been heard failed both tests of the replica's `clocks`.

**Tests.** The two marked tests pass unchanged. `nor_one_that_stalled_for_as_long_as_they_were_set_back` needs the date to follow four slow clocks, and a stall no longer does that. Its four now also start again, and do not hear the others' clocks.
It asserts the same, passes with the earlier rules, and fails without the rule on steady readings.

**Cost.** Where three clocks are fast and two replicas lie, the wrong date lasts more often: 767 of those 1,000 transfers did not commit, and 504 before. A turn of the loop reads the clock once more. No format has changed.

An independent test, by a language model, found that the fifth fix had brought [H86](h86-a-wrong-date-goes-round.md). Within two faults it found nothing. Real shards with none, three and five replicas of 0.2.0 had 46 rounds of wrong clocks, liars, pauses and restarts, and all 5,013 transfers committed within 2.3 s.
By reading, a date that is ahead still needs three wrong clocks or liars, since no replica repeats more than three clocks show.
