# H10: a replica could not start while its folder store hung

**Status.** Fixed.

**How it showed.** Three replicas were restarted, with their disks whole, while the mount of their store answered nothing, as NFS
does when its server is gone. They never logged a line, and their shard had no quorum.

**Cause.** A start resolved the links in the store's path twice, on the main thread and with no limit: once in reading
`replica.toml`, and once in opening the store. Only the store's operations were prepared for a mount that hangs.

**Fix.** A start no longer looks at the store. The replica joins the path to its own folder without resolving it. Opening a folder
store resolves only as far as the last `..`, which the `object_store` crate refuses, and for the default `../../archive` that is
the network's own folder. The kernel follows any further links in each operation (`archive/src/store/location.rs`).

**Tests.** `mounts::three_replicas_start_again_while_the_mount_of_their_store_hangs`, in the `end_to_end` suite, mounts a FUSE file
system that never answers, and needs root. `stores::so_does_one_that_is_named_through_links_and_parents` checks that links still work.

**Failed attempts.** None.

**Cost.** A link to the store that is changed takes effect at once, and no longer at the next start.

**Left as it was.** A path that is written by hand into `replica.toml`, and goes into the mount and back out with `..`, still waits
for that mount. `deploy archive` and `dev --archive` never write one. Commands that read the store wait for it too.
