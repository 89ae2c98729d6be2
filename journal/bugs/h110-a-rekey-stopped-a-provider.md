# H110. One cooperative's rekey stopped its provider's others

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A provider ran `gateway --as 1,3,5`. Cooperative 1 ran `amend rekey` in its own folder. Every payment of 3 and 5 then stayed at 202, and a restart did not help.

**Cause.** The three share their links, and a replica refuses a link if any of its keys is replaced. Rekeys were told only on a link, so the provider never learnt which key to drop. Nothing made it ask, either. With the old key's file deleted it could not drop the key even when it knew, because it read all keys from their files again.

**Fix.** A client counts how often replicas hang up on its keys, and its folder's watcher then asks for news. From wire 10 on [a replica tells rekeys to anyone](../decisions/following-before-acting.md). With an older replica the folder's keys dial one at a time, until one gets in. The watcher now starts from the keys that the client holds, and takes from a file only a key that the network lists.

**Test.** `old_folders::a_provider_serves_the_others_when_one_cooperative_replaces_its_key_elsewhere` failed before.

**Cost.** The others still wait for about a second. A program that stays refused asks up to 28 replicas for a summary every 1.5 s.
