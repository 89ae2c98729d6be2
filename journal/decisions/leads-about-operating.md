# Leads about operating, and their verdicts

**Topic.** Commands and operations.

**Status.** In force.

Earlier independent tests of the operator's tools and of a machine's surroundings left leads that they had no time for. Another, also by a language model, tried them on real processes.

| Lead | Verdict |
|---|---|
| Segments go to a store with a fixed limit of 20 s | A bug: [H59](../bugs/h59-a-slow-line-to-a-store.md). |
| A successor gives final figures for times before its opening | A bug: [W92](../bugs/w92-a-successors-past.md). |
| A renewed certificate needs a restart | A bug: [U18](../bugs/u18-a-renewed-certificate.md). |
| `postinst`, and the lack of a `prerm` | Held, in a root of its own. Install, reinstall and purge worked, the three folders were private and stayed, and root's commands left no file of root's in them. Removal stops no service, which was not tried while one ran. |
| The units under a running systemd | Not tried. `systemd-analyze verify` passes, and traced replicas, a supervisor, a gateway and a console made no call outside `@system-service`. After `rm -r`, root's `deploy restore` makes a folder of root's, and relies on `StateDirectory` to give it back. |
| `deploy restart --timeout 10` once failed on a healthy network | It passed on 7 of 7 machines. H56, which another test found, would explain it. |
| A dead disk after `amend address`, with an older backup | The replica listened at its old address. That is [H36](../bugs/h36-a-moved-replica.md), and was tried before its fix. |
| A stale IPv6 address stops `supervise` | Held: it started, and all seven voted. |
| A rolling restart while the first name server is down | Held. Each replica took 6 to 23 s, and 469 of 469 transfers committed, within 0.3 s. |
| `webhook set --ca` copies a private key | Fixed earlier: the key was not in `webhook.toml`. |
| Notices and a payroll's record miss a resume | Fixed earlier, as W52 and W50. Both scripts pass. |
| Object stores | Held against Garage: choosing, refilling, verifying, exporting, pruning, and a rebuild after that prune. |
| The console over HTTPS | Held. Chromium paid from the last of eight tabs, and another host name got 421. |

## What else held

- [A day of operating](../scripts/operator/a-day-of-operating.sh), four seeds and 190 steps: upgrades from 0.2.0 and back, kills, pauses, cuts, restores, seeds and new stores, one machine at a time. All 101,685 outcomes were in the chain of exports once, with their entries. The slowest took 1.1 s.
- `deploy restore`, `archive export`, `seed`, `resume` and `prune` were killed at their syncs, renames or deletions. Each could be run again, or the replica started. `resume` then asks for its own half-made data to be moved away.
- A resume and a change of seat with three machines on 0.2.0. A chain of exports that changes between the two versions. Three exports into one folder at once.
- A store whose mount is hidden for 45 s, that has stray files, or that has odd characters in its path.

## Seen, and not followed up

- A `webhook.toml` that is copied to a successor keeps its `--after-entry`. The gateway reports that as an error while the cursor is beyond the latest, and would then pass those entries over.
- A `client/` folder that is copied to a successor made `balance` time out, with no word of why. No document says to copy either.

Both were [followed up later](leads-about-clients.md).
