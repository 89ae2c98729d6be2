# S2: `join` skipped the plan if the manifest was already in the folder

**Status.** Fixed.

**How it showed.** A manifest with other opening balances was refused, until the party saved it as `network.toml` in its own folder and joined it from there.

**Cause.** That file counted as an earlier join, so it was compared with itself. Saved over a manifest that had been joined, it could replace any other party's key too.

**Fix.** `join` keeps what it last accepted in `joined.toml`, and checks only against that and the party's part. A refused file would
still have been in the place from which every command reads its manifest. So a party's folder now opens only while the two files
agree. The supervisor checks that before each restart as well, and `restore` goes by the record.

**Test.** `coordinator::a_manifest_that_is_saved_in_the_folder_is_checked_like_any_other_and_unused_until_then`.

**Cost.** A manifest that is edited in a party's folder must be joined again before a command or a replica starts there. Each such command reads two manifests.

## What the first fix missed

`tallyport replica`, run by hand in a party's folder, started with a manifest that had never been joined, and whose `leader_timeout_ms` was 20,000. It now
does the supervisor's checks itself. The test is `coordinator::a_replica_that_is_run_by_hand_takes_no_manifest_that_was_not_joined`.
A `replica.toml` that names a manifest elsewhere is still obeyed.
