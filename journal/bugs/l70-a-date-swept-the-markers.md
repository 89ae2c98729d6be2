# L70. A wrong date swept away other replicas' markers

**Status.** Fixed.

**Found** by an independent test, by a language model, which traced a test that failed now and then.

**How it showed.** `a_replica_votes_at_once_only_on_the_log_and_in_the_folder_that_it_last_voted_with` failed in 7 of 51 runs beside tests with fast clocks, and in none of 49 without them. That only made a start slow.
But the marker is also what finds out an old disk. On three deployed machines a replica of another shard was started once with a date eight days ahead. Three old disks then undid a confirmed commit, in 5 of 5 runs, where SECURITY.md said that nothing is undone.

**Cause.** Each start sweeps its user's folder of markers, for all networks. It took a file's age from the sweeper's date, and deleted a deployed replica's marker after seven such days.
Our first guesses were races in the test, and that the test needed a machine to itself. Isolating it would have hidden the loss.

**Fix.** The file now ends with the machine's uptime at its last write, and only that gives its age.

| Option | Verdict |
|---|---|
| The uptime inside the marker's contents | It is the time of the last vote. A replica that is started every day on an old disk, and never votes, would lose its evidence after a week. |
| Naming the clocks by their namespace's inode | The kernel reuses those numbers. |
| **A stamp after the contents, with a digest of the namespace's offsets** | Chosen. Earlier releases ignore it. A marker with no stamp, or with other offsets, is kept. |

**Cost.** One more reading of the clock for each vote, without a system call. A 4 kB marker that an earlier release left for a deleted network stays until the machine reboots. A program of an earlier release still sweeps by its date.

**Tests.** `only_the_uptime_says_when_a_marker_has_expired`. `markers_are_private_and_those_of_deleted_networks_are_removed` had made its leftover old by its date, which was the bug. It now waits for a real marker to expire, with a date a year ahead.
Both scripts that showed the bug now exit 0.
