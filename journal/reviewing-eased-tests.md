# A review of tests that were eased, or fail now and then

**Decision.** A language model that wrote none of these changes reviewed them. It changed no assertion, and added three marked tests. The review is incomplete, and each row says how far it got.

The runs had 100 to 375 threads waiting for 32 cores. All 1,475 tests of the profile `simulated` passed. Of the tests of real processes, only those below were run.

## Tests that failed now and then

| Test | Verdict |
|---|---|
| `a_new_gateway_has_the_whole_past…` | **Not reproduced, so not cleared.** Its drill with `amnesia` had no violation in 8 runs of this code and 8 of 0.2.0. Six of each had two cores, and two had one core beside a busy loop |
| `way_back` | **One of its tests failed, and is not fixed.** See below |
| `attack_18`, and the lab's five of `attack_26` | They passed once, on two cores |
| The floods | Not run |
| `reruns::a_line_that_is_added…` | It passed once. It asserts only that nobody is paid twice, so it also passes if the second run refuses, as it did |
| `slow_disks::no_transfer_is_refused…` | It passed. Its time is simulated, but its second case is that of [T30](bug-t30-slow-disks-under-churn.md) on a lucky seed, so an unrelated change can fail it |
| `an_outage_after_a_give_up…` | It passed once. By reading, the running shard must show an amendment within `--timeout 4`, where 10 s are promised |
| `a_repeat_that_has_seen…` | It passed once. By reading, it fails if no repeat is answered within 1 s for the whole of its patience |

`no_resume_is_proposed_from_a_backup_that_would_make_money` found that its rebuild lacked one segment of history, which the command did report. The disks were lost within 12 s of the first block.
`settle` waits for the backup's blocks, but neither for a segment nor for the copy of the open one, which are stored in the background. That is the likely cause. It was not confirmed, and a fault of the product is not ruled out.

## Tests and checks that were changed

| Change | Verdict |
|---|---|
| `machines_are_upgraded_in_turn…` waits for a segment | As strict. Nothing promises a segment at once. It passed |
| 120 s for each snapshot | As strict. That wait only prepares the fault. It passed |
| L12's test was replaced | The new one shows that no copy resumes twice under one amendment. It does not cover images from after a resume |
| T10's slow path from a cold start | Its successor has the same load and delay, and demands that all 1,500 commit |
| S14's and T15's tests were removed | The turns and allowances that they tested are gone. Their successors were not compared with them |
| Two tests of full disks have a shorter queue | By that commit's account it is the load that they had before. No test puts today's default load on so small a disk. Not restored |
| The console's flooder has a queue of 100 | Enough for what the page shows. It no longer shows that a default queue fills. Not restored |
| A lapse's test begins in the first half of a minute | **Weaker.** It avoids a payroll that ends as `expired` under a long vote deadline. Not restored |
| The check after seed 911134 | **Weaker, narrowly.** It excuses an early `expired` only for a withdrawal with a proof of a lapse, on a ground without room. Not restored |
| One seed of T8 was unmarked | Stricter as a test, since it must now pass. It shows no fix |

## Marked tests

They pass either way without `TALLYPORT_STRICT=1`. With it:

| Bug | Older tests | New test |
|---|---|---|
| H19 | It passed | `whenever_that_restart_comes` scripts the same lies at 26 times of the restart. It failed, with 14.75 s |
| T8 | 250 ms failed, and 200 ms passed | `whichever_replicas_those_liars_are` tries 16 seeds at 200 ms, so it is no script. It failed, with 10.3 s |
| T1 | One core failed, and eight slow shards passed | `so_it_is_though_one_slow_core_falls_to_a_quarter`. Through `tallyport-lab overload`, its case left over 35,000 transfers unknown on each of three seeds |
| T30 | It failed: 56 aborts, and 11.8 s | None |

## Not reached

These stay as they were: T22's test and the other ignored ones, scripts for the pacemaker's rules behind H1 and H5, the outside check's unexplained runs, the checker's handling of refusals,
sweeps, planted bugs and measurements on the final code, what `./test.sh` leaves out, what the simulator and the outside check lack, and the package under systemd.
