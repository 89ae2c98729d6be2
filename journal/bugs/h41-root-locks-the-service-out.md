# H41. One command as root locked the service out

**Status.** Fixed.

**Found by** two independent tests, by language models. Root ran `balance`, `deploy join`, `webhook set` or `archive resume` in a service's folder. Each exited 0. The service then could not read `network.toml`, its key or its webhook.

**Cause.** Every new file is its writer's, and private. Only `deploy archive` looked at who owned the folder.

**Fix.** Before any command starts, root becomes the owner of the folder that the command names, and says so.

| Option | Verdict |
|---|---|
| Give each new file the folder's owner | Libraries make files too, such as a gateway's store. Root would also go on following links that the service can plant. |
| Refuse | Simple, but `status`, `deploy probe` and `deploy restart` as root would stop working, and the runbook has such steps between two calls of `systemctl`. |
| **Become the owner** | It covers every writer, in one place, before the first thread starts. |

A folder in which everything is root's stays root's. A container that is given a user's folder has always run that way.

**Cost.** The owner must be able to read the files that root names, and to write the outputs. If it cannot, the command exits 2.

**Test.** `privacy::root_leaves_only_the_owners_files_in_a_services_folder`.

An independent test, by a language model, found that the exception for containers was [too narrow](h52-roots-service-cannot-upgrade.md) where a user had made the keys.
