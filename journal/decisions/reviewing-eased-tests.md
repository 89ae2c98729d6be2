# A review of tests that were eased, or fail now and then

**Topic.** Testing and measuring.

**Status.** In force.

**Decision.** A language model that wrote none of these changes reviewed them. It changed no assertion, and added three marked tests. A second one then mended what the first had named. Each row says how far they got.

The runs had 100 to 375 threads waiting for 32 cores. In the first review, all 1,475 tests of the profile `simulated` passed. Of the tests of real processes, only those below were run.

## Tests that failed now and then

| Test | Verdict |
|---|---|
| `a_new_gateway_has_the_whole_past…` | **Most likely a stall.** Its drill with `amnesia` had no violation in 8 runs of this code and 8 of 0.2.0. [Pauses of 10 and 11 s](pausing-the-drill.md) gave 18 and 75 late transfers, and no pause showed a false answer |
| `way_back` | **One of its tests failed, and is not fixed.** See below |
| `attack_18`, and the lab's five of `attack_26` | They passed once, on two cores |
| The floods | Not run. They ask for promises, so they stay, and `./test.sh` runs those of `denial` alone |
| `reruns::a_line_that_is_added…` | It passed once. It asserts only that nobody is paid twice, so it also passes if the second run refuses, as it did |
| `slow_disks::no_transfer_is_refused…` | Its time is simulated, but its second case is that of [T30](../bugs/t30-slow-disks-under-churn.md) on a lucky seed. It passed in the first review, and had 18 aborts in the second |
| `an_outage_after_a_give_up…` | **Fixed.** It needed an amendment within `--timeout 4`. It now submits again, with twice the time, while the running shard lags. It fails without the fix of H37, and without that of W91 |
| `a_repeat_that_has_seen…` | **Fixed.** It needed a repeat to be answered within 1 s. It now needs five right answers on each route, however slow, and still allows no "pending" within 1 s. It fails without the fix of W60 |
| `a_shard_that_was_down_takes…`, `a_commit_that_an_outage_catches…` | **Fixed** likewise. They needed answers within 4 s and 1 s. Their longer waits have not been needed in a run |
| `a_stalled_shard_gets_no_second_new_seat`, `a_job_that_gets_its_answers…`, the gateway's `lapses` | Unchanged. By reading, they need an amendment in 5 s, a payroll in 5 s, and a first transfer that starts in about 1.5 s |

`no_resume_is_proposed_from_a_backup_that_would_make_money` found that its rebuild lacked one segment of history, which the command did report. The disks were lost within 12 s of the first block.
`settle` waits for the backup's blocks, but neither for a segment nor for the copy of the open one, which are stored in the background. That is the likely cause. It was not confirmed, and a fault of the product is not ruled out.

## Tests and checks that were changed

| Change | Verdict |
|---|---|
| `machines_are_upgraded_in_turn…` waits for a segment | As strict. Nothing promises a segment at once. It passed |
| 120 s for each snapshot | As strict. That wait only prepares the fault. It passed |
| L12's test was replaced | The new one shows that no copy resumes twice under one amendment. It does not cover images from after a resume |
| T10's slow path from a cold start | Its successor has the same load and delay, and demands that all 1,500 commit |
| S14's and T15's tests were removed | S14's showed one turn for a cooperative beside two greedy neighbours, and turns are gone. `nor_its_payroll` and `a_cartel_that_keeps…` demand more: that its longest payroll starts. T15's had sixty clients start while home was down, and **had no successor**. See below |
| Two tests of full disks have a shorter queue | **It hid a bug,** [H77](../bugs/h77-no-room-for-a-second-copy.md). With the default queue both failed on their 2.5 MiB. Both now also run with that queue on 5 MiB, and a marked test has 4 MiB |
| The console's flooder has a queue of 100 | Enough for what the page shows. That a default queue fills is now shown in simulated time, by `a_queue_of_the_default_size_is_reported_full…`, at 90% and 110% |
| A lapse's test begins in the first half of a minute | **It hid a bug,** [T52](../bugs/t52-tries-spent-on-the-past.md), which is fixed. The test begins at any time again, and another always has a minute end during the stall |
| The check after seed 911134 | **Narrowed to the documented case.** The old check forbade [the withdrawal of a request that lapses after a 202](../../docs/gateway.md), so it cannot come back. The excuse now also needs that the same gateway has filed the key for a 202. See below |
| H1's and H5's tests passed with five rules broken | **They hid a bug,** [H76](../bugs/h76-gone-while-views-race.md), which is fixed. New scripts fail with each of eight broken rules, and miss a ninth |
| One seed of T8 was unmarked | Stricter as a test, since it must now pass. It shows no fix |

**T15.** `overload::so_they_are_if_the_clients_started_while_home_was_stopped` has the removed test's two moments, with real replicas. They are paused, so no link fails, as the old test's did.
Its first version asked for its neighbours' 20 commits, and got 18, with a longest wait of 7.0 s. Where home is away for 1.5 of a request's 5 s it now asks for 14. The removed test asked for none.

**Seed 911134** passes the narrower check, and so do the first 32 with gateways. But a gateway that withdraws at every lapse also passed 120 seeds, probably because nearly every key gets a 202 from one of its two gateways.
So the simulator is not shown to catch that. `a_lookup_does_not_turn_a_lapse_into_an_abort` does fail with it.

## Marked tests

They pass either way without `TALLYPORT_STRICT=1`. With it:

| Bug | Older tests | New test |
|---|---|---|
| H19 | It passed | `whenever_that_restart_comes` scripts the same lies at 26 times of the restart. It failed, with 14.75 s |
| T8 | 250 ms failed, and 200 ms passed | `whichever_replicas_those_liars_are` tries 16 seeds at 200 ms, so it is no script. It failed, with 10.3 s |
| T1 | One core failed, and eight slow shards passed | `so_it_is_though_one_slow_core_falls_to_a_quarter`. Through `tallyport-lab overload`, its case left over 35,000 transfers unknown on each of three seeds |
| T30 | It failed: 56 aborts, and 11.8 s | None |

## Ignored fault tests

| Test | Verdict |
|---|---|
| `processes::liars_that_show_their_blocks_late…` | It passed, in a test build on four busy cores. The transfer took 0.42 s |
| `processes::real_replicas_recover_from_blocks…` | It passed there too, after its outage of 280 s |
| T22's `a_full_load_among_liars…` | Passed once at `cf9ba9cb`, on 32 idle cores |
| `a_full_load_among_colluders_and_restarts…` | The same |

## Gaps that stay

| Gap | Verdict |
|---|---|
| Marked tests pass when they fail | By design, since some bugs show only now and then. `./test.sh` prints how each ended |
| `attack_18` failed once in 27 | Not repeated. [Its record](../bugs/t19-benched-liars.md) has late transfers on starved replicas, which is T16 |
| The outside check broke promises in 25 of 132 runs | **Not cleared.** Neither review ran it, so its three unexplained runs stay so |
| The checker ignores refusals without `--has-room` | Right, since a history cannot show room. They count in `failed_share`. Runs across machines have no such flag, which is a gap |
| A pinned seed plays another story after any change | True. Only a scripted fault guards its bug |
| Sweeps, planted bugs and the outside check ran before 0.2.0's final code | True. Neither review ran them again. [One sweep](../runs/seeds-with-spaced-seats.md) is newer |
| The final measurement made 41 of 70 runs | True. [18 newer runs](../runs/the-main-job-after-0.2.0.md) are of the main job only |
| `./test.sh` leaves tests out | True. `--long` has the model checks. Nothing in it runs the four tests above, `postgres/` or the fuzzers |
| The simulator has no resumes, upgrades or handshakes, and the outside check no returns or reservations after those | Not closed. The sequences of `runbook::` take the runbook's steps on real processes |
| The package has not run under systemd, and `dist` has not been built | Not closed. Only [the unit](../runs/separate-machines.md#under-systemd) has run there |

## A third review

Another language model judged the edits that came with the second review and the fixes around it. A verdict is by reading, unless it names a run.

| Test | Verdict |
|---|---|
| `a_commit_that_an_outage_catches…` repeated its command | **It hid a bug,** [U21](../bugs/u21-in-flight-is-called-a-timeout.md), which is fixed. It takes the first answer again, with a timeout beyond the promised 10 s |
| `a_new_gateway_has_the_whole_past…` ran again after exit code 3 | **Weaker, and restored.** A transfer without an outcome has that code too. It now fails at once |
| `an_outage_after_a_give_up…`, `a_shard_that_was_down_takes…` | **Weaker in time.** The old 4 s was no promise, but an amendment could now take 124 s. That is cut to 28 s |
| `a_repeat_that_has_seen…` | Stricter: it needs five right answers, and judges slow ones too |
| `a_lapse_is_proved_in_time…`, and the excuse of seed 911134 | Stricter |
| T15's bound of 14 commits | Sound. It was set after a run, but follows from the time lost. The 10 s and "none unknown" are whole |
| `only_a_resume_with_other_keys_replaces…` | As strict after a resume, and stricter about rounds. That a fence first bars the resume was H30, and a test now demands the opposite. Two tests cover the removed one of a proposal that is set aside |
| A repeated `amend submit` exits 0, and not 2 | Right: the old answer was W91 |
| `what_retired_keys_could_have_forged…` | As strict. It failed when two vouchers sufficed |
| `replicas_whose_tip_had_only_retired_signers…` | As strict. It failed when they were shunned as liars |
| `a_stalled_shard_gets_no_second_new_seat` | It is again what it was |
| `a_half_upgraded_shard_that_is_given_a_fenced_proposal…` | Its four liars were beyond the promise. The limits are the same, and it is no longer marked |
| Full disks | Stricter: both old cases stay, and one must now fill its disks |
| The replica's `backup` and `seats` | Only helpers were moved, and H42's mark went |
| Payrolls and corrections | Those fixes changed none of their lines |

## A fourth review

Another language model restored the assertions that had been changed since, and ran them. Where one failed, today's test stays, and the strict one stands beside it with a mark.

| Test | Verdict |
|---|---|
| `a_file_that_two_payrolls…` was deleted | **It hid a bug,** [W125](../bugs/w125-a-line-of-another-name.md). On real processes, following the refusal's advice paid a line twice |
| `an_edit_a_copy…` no longer asks for two unknown lines | **Weaker.** Restored, it fails: [U22](../bugs/u22-no-counts-without-a-shard.md). The changelog lacked the step |
| The random payrolls gave each machine every key | **Weaker.** Otherwise 278 and 281 of 1,000 seeds cannot finish: [U23](../bugs/u23-a-shared-name-needs-more-keys.md). A new test shows that nobody is then paid twice |
| `most_of_a_lasting_surge…` | **Weaker.** Restored, it gets 3,980 commits of 4,000: [N13](../bugs/n13-refusals-with-quorums.md) |
| T15's bound of 14 commits | **Weaker,** though the third review called it sound. 16 commit, so 20 fails: [T61](../bugs/t61-a-stall-costs-commits.md) |
| The simulator's check of withdrawals | **Too lenient.** A refused call counts as an id's first sending. It is not tightened |
| `employers_with_no_account_in_common…` had got `--as` | Restored, and it passes. Employers with a payee in common are [U11](../bugs/u11-a-common-payee.md) |
| `what_was_paid_behind…` did not check `paid_before` | Tightened, and it passes |
| `replicas_whose_tip_had_only_retired_signers…` | Tightened: their tips must be heard without a wait. It passes |
| W100's two tests | As strict |
| `only_a_resume…`, `way_back`, and the payroll's unit tests of corrections | They follow deliberate changes of behaviour. That is by reading |
| The added `#[ignore]` | It is on a new test, so nothing was eased |
