# H52. What root had run in a user's folder did not start after the upgrade

**Status.** Fixed.

**Found by** an independent test, by a language model, before any release had it. A user made the keys, and root ran 0.2.0 in that folder, as under `sudo` or in a container. The new supervisor, gateway and `transfer` each ended with "Permission denied".

**Cause.** The [fix of H41](h41-root-locks-the-service-out.md) made root the folder's owner unless everything in it was root's. The keys were the user's, and the data was root's and private.

**Fix.** Root stays root if it is the one who uses the folder. The owners of replicas' marks, gateways' data and consoles' folders show that. Without those, the owners of what commands have written do. One stray file of root's in a service's folder changes nothing.

Giving root's files to the user was rejected: during a rolling restart the old supervisor still runs as root, and writes more.

**Test.** `privacy::root_leaves_only_the_owners_files_in_a_services_folder`, for a supervisor's data.

**Limit.** Where the user runs one service and root another in the same folder, root becomes the user. That takes one `chown -R`.
