# Runs

`scripts/journal-index` generates this page from the entries. [The journal's README](../README.md) says where to start.

## Newest first

| Entry | Status |
|---|---|
| [The busy cases, after the work on speed](the-busy-cases-after-the-work-on-speed.md) | Record |
| [The main job on 37 machines, after the work on speed](separate-machines-after-the-work-on-speed.md) | Record |
| [Where a gateway's time goes](where-a-gateways-time-goes.md) | Record |
| [Where the time goes when one large cooperative fills 22 cores](the-time-of-a-busy-network.md) | Record |
| [The main job on 37 machines, with callers apart, and then over narrow lines](callers-apart-and-narrow-lines.md) | Record |
| [Where a replica's time goes, healthy and under faults](where-a-replicas-time-goes.md) | Record |
| [The busy cases, before the work on speed](the-busy-cases-before-the-work-on-speed.md) | Record |
| [The bulk paths on lines of 10, 100 and 1,000 Mbit/s](bulk-paths-on-narrow-lines.md) | Record |
| [What the fixes since 0.3.0 cost the main job](what-the-fixes-since-0.3.0-cost.md) | Record |
| [Three studies of where 0.3.0 is slow](three-studies-of-0.3.0.md) | Record |
| [A network of the last release upgraded under load, and switched to format 4 during a move](the-switch-to-format-4.md) | Record |
| [A refused rebuild, traced](a-refused-rebuild.md) | Record |
| [Uneven overload breaks the ten seconds in some runs](uneven-overload.md) | Record |
| [The last check of 0.3.0](the-last-check-of-0.3.0.md) | Record |
| [Sweeps, planted bugs and changed tests of 0.3.0](sweeps-and-planted-bugs-of-0.3.0.md) | Record |
| [Release 0.3.0 on one machine, in turn with 0.2.0](one-machine-for-0.3.0.md) | Record |
| [Release 0.3.0 on separate machines](many-machines-for-0.3.0.md) | Record |
| [Release 0.3.0: installing it, and its size](installing-0.3.0.md) | Record |
| [A paused site, view by view](a-paused-site-view-by-view.md) | Record |
| [Replicas' CPU against 76339acc, in a plain build and in the package](half-the-cpu.md) | Record |
| [Caps, names and searches, from outside](caps-names-and-searches-from-outside.md) | Record |
| [Each change of the first redesign by itself, on separate machines](each-change-by-itself.md) | Record |
| [Moves, an upgrade and floods, from outside](moves-and-upgrades-from-outside.md) | Record |
| [Where the main job's time goes, on separate machines](the-time-of-the-main-job.md) | Record |
| [What format 3 and once-keys cost](what-format-3-costs.md) | Record |
| [Format 3 from outside, and under wrong dates](format-3-from-outside.md) | Record |
| [Keys, payrolls and ISO 20022, repeated under faults](nothing-is-paid-twice.md) | Record |
| [The fault model's limits, the signing rule, and the tests that format 3 changed](limits-signing-and-changed-tests.md) | Record |
| [The last check of the fixes after 0.2.0](the-last-check.md) | Record |
| [Crowded folders, changing users and fast clocks](folders-users-and-clocks.md) | Record |
| [Generated clients, a gateway of several, and the console over HTTPS](generated-clients-and-https.md) | Record |
| [Upgrades of real networks](upgrades-of-real-networks.md) | Record |
| [Short waits, early keys and old ISO keys](short-waits-and-old-keys.md) | Record |
| [The ten seconds, with aborts in place of lapses](the-ten-seconds.md) | Record |
| [The record, with payrolls, ISO 20022 and webhooks](the-record-with-connectors.md) | Record |
| [Seeds with changes of seat, once replicas space them](seeds-with-spaced-seats.md) | Record |
| [What the fixes after 0.2.0 cost the main job](the-main-job-after-0.2.0.md) | Record |
| [The main job, in turn with `02298fda` and `8a362eb`](the-main-job.md) | Record |
| [Five thousand seeds with amendments](five-thousand-seeds.md) | Record |
| [The commands and routes, timed on small and large inputs, and the memory for an account](every-command.md) | Record |
| [Whole runs of the planted bugs](planted-bugs.md) | Record |
| [Programs of the first release, against this one](programs-of-the-first-release.md) | Record |
| [The second target, on separate machines](the-second-target.md) | Record |
| [Cost and faults in format 2, in turn with `02298fda`](cost-and-faults-in-format-2.md) | Record |
| [Sweeps with the new engine, changes of seat, returns and reservations](sweeps-with-seats.md) | Record |
| [The main job in format 2, in turn with `02298fda`](the-main-job-in-format-2.md) | Record |
| [Sweeps of the simulator on format 2, with lapses and amendments](sweeps-of-format-2.md) | Record |
| [The figures and known issues of the first release](the-first-release.md) | Record |
| [The promises, checked from outside, commit by commit](the-outside-check.md) | Record |
| [What the fixes cost, in turn with `a315713`](what-the-fixes-cost.md) | Record |
| [A machine for each replica](a-machine-for-each-replica.md) | Record |
| [Through 400 gateways, in turn with `1a76bef`](four-hundred-gateways.md) | Record |
| [Towards a million transfers a second](a-million-a-second.md) | Record |
| [Drills, colluders and sweeps of the simulator, after the archive was added](after-the-archive.md) | Record |
| [Runs at full size on one machine, from `a73090f` to `f7c1861`](measurements.md) | Record |
| [On one machine, in turn with `1a76bef`](one-machine.md) | Record |
| [Runs on separate machines, from pooled clients](separate-machines.md) | Record |
| [A rehearsal of four sites on one machine](rehearsing-four-sites.md) | Record |
| [Runs of the first complete version, the baseline](baseline.md) | Record |
