# One way to replace a file

**Topic.** Commands and operations.

**Status.** In force.

**Problem.** A review of the code, by a language model, found that each writer replaced files its own way. A search for renames and syncs showed where
they differed: an export never synced its folder, a gateway's new token could replace one that another process had just made, and so could a new key for an amendment.

| Option | Verdict |
|---|---|
| Only an `OwnedFolder` can write, and it commits a set of files by one rename | One rename can replace only one file or an empty folder. A set needs a link to a folder of versions, which changes every stored layout, and release 0.2.0 could not read that after a machine goes back. Outputs also go to folders that are nobody's. |
| Put the code in `store` | The gateway would import a replica's log for four functions. |
| **A small crate, `durable`** | A `Draft` is written, synced, renamed, and its folder synced. Files that belong together are all synced before the first rename. |

A replica's `FileDisk` keeps its own replacement. It has the folder's lock, so it can name its partial files and remove them at the next start, and the simulator's disk has the same contract.

Clippy refuses any other rename in the command's crate. It has one list of banned calls for a crate, and the gateway's is that of the simulator, which is on only in its dispatcher. So the gateway has no such lint.

**Cost.** One more sync for each file of an export, and for a move between two folders.
