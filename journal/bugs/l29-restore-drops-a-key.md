# L29. `deploy restore` dropped a later member's key

**Status.** Fixed.

**Found by** two independent tests, by language models. A folder had the key of a cooperative that the council had admitted. `restore` exited 0 without it, and did not name it. The newcomer's own folder was refused as having no keys.

**Cause.** It copied a list of known files, and took the keys from `part.toml`, which is written before genesis. [The tokens](../decisions/what-a-party-keeps.md) had been lost in the same way, and that fix made the list longer.

**Fix.** The rule is turned round: everything comes back, and what is left is named, at any depth. That also ends [S19](s19-restore-drops-signatures.md) and [H40](h40-a-backup-from-a-resume.md).
The earlier entry rejected this for two reasons.

| Reason | Now |
|---|---|
| A forgotten file could let a replica vote on an old log | All that a replica's disk has is in `data/`, which is left whole. |
| A store in the folder may have terabytes | A store is known by the network's name in it, wherever it is, and is left. |

A creation that fails removes only what it wrote, by a list of names. A restore now writes any names, so the mark `unfinished` lists them.
A link to a neighbour stays a link, since a seat's name may be one. Other links are followed, as before.

**Tests.** `upkeep::a_restore_brings_back_every_file_or_names_it_and_one_that_fails_leaves_nothing` and `upkeep::what_came_after_genesis_outlives_a_restore_and_a_join`.

**Cost.** A party's own files are copied too, and one that cannot be read stops the restore.

An independent test, by a language model, restored folders of a running network of 0.2.0, and ran both versions in them. It also tried a folder that was not empty, one inside the backup, and a backup with a cut manifest. Nothing was lost, or left unnamed.
