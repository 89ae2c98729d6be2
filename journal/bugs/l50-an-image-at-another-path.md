# L50: an image at another path passes its marker

**Status.** Fixed.

**Found** by an independent test, by a language model, of [L45's fix](l45-a-longer-old-log.md).

**How it shows.** Three machines' images were attached at a new path, with no reboot, and the usual path became a link to it. Two other replicas had been down, and no witness was up. None of the three got amnesia, and a payment of 700 was undone.
With the images at the old path, all three did. That is [the script](../scripts/markers/an-image-at-another-path-passes.sh).

**Cause.** [L44's fix](l44-the-marker-knew.md) held a marker against a folder only at the same resolved path, and otherwise erased it. But votes belong to a key, wherever its folder is.

**Fix.** The path is gone from the [marker](../../crates/replica/src/process/marker_file.rs). It speaks against any deployed folder with that key.
Comparing the path as it was typed would have covered only the link, and not another `--dir`. That was not built.

**Test.** `a_deployed_replicas_marker_outlasts_a_change_of_disk_but_no_longer_vouches` now also moves the folder, and failed before.

**Cost.** A second copy of a deployed network, started on a machine where the first has voted since, gets amnesia until a reboot or for a week.

## Another user

Each user has markers of its own. So after that fix, an image that another user started was still as after a reboot. Root's commands already run as the folder's owner, so this takes an image whose owner has been changed.

Heeding other users' markers was first rejected. Any local user could then write one and give a replica amnesia, or read when it votes. A signature by the replica's key would stop the first, but costs one before every vote,
and 0.2.0 refuses a folder of markers that others can read.

**Fix.** A deployed replica's marker has a second name, in `/dev/shm/tallyport-UID.shared/`, which others can enter but not list. The name is made from the secret key and that folder's path, so only who has the key can read the marker or offer one.
A start takes over the latest that any user has. That can speak against a disk, but never vouches for one.

**Test.** `a_marker_in_another_users_folder_speaks_too_if_it_is_the_latest_and_its_writer_had_the_key`. It replaces a marked test that moved the marker. Neither runs a second user.

**Cost.** One listing of `/dev/shm` at each start, and nothing for a vote.

**Verdict.** [An independent test](../runs/folders-users-and-clocks.md) found no fault in the fix for another user. Old images got amnesia, and whole disks got none in 144 starts as three users.
