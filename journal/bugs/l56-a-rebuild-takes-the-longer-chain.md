# L56. A rebuild took the longer of two chains in one term

**Status.** Open only if no store has the rebuilt chain's segment in the place of the other chain's decisions, and the catalog's dates allow them. Otherwise fixed.

**Found by** a check of the fault model's limits, by a language model.

**How it showed.** After [H74](h74-misled-before-the-next-term.md) a shard has two chains in one term. `archive rebuild` took the longer, which can be the false one, and the resume then undid a confirmed commit. The manual only advised leaving the misled replicas' stores out.

**Cause.** The rebuild compared blocks by term and height, and never asked whether the earlier ones lead to the latest.

**Fix.** The rebuild cannot choose rightly, for the reason that H74 gives: the same five keys can certify both chains, and either one's ending. So it refuses.

- Every proved header goes into one [lineage](../../crates/replica/src/storage/backup/lineage.rs): those of all stores, of the running replicas and learners, and of the receipts. Two blocks at one height of the rebuilt term refuse the rebuild, whatever made the fork.
- A false chain may have run for so long that its store has no block at the true chain's heights. So if the rebuilt term has ended, each store's last block must be shown to lead to the rebuilt one.
- `archive resume` holds the file against the operator's own store, which whoever rebuilt may never have seen. `archive verify` calls a store with both chains flawed.

| Option | Against |
|---|---|
| Take the chain that most stores have | Two liars and two misled replicas have four of the seven |
| Take the chain that has executed the change of seat | The false chain can execute it too |
| Always demand that every store links to the rebuilt block | A store that has long been down would refuse every ordinary rebuild. Within a running term, a fork takes three faulty seats |

**Cost.** A rebuild keeps 16 more bytes for each shipped block. After a fork, operators must stop the other chain's replicas and set its stores aside. No flag does that for them.

**What is left.** A rebuild that is given only the false chain's stores, reaches no replica of the true one and has none of its receipts, sees one chain. It is then a backup that lacks commits, which the runbook's step 4 asks the cooperatives about.

**Tests.** `a_longer_chain_is_not_taken_while_a_store_shows_another` failed without the fix. `with_the_stores_of_the_misled_a_rebuild_finds_the_fork` makes the fork with replicas, and replaces a test that asserted the loss.
No test has a receipt as the only sign of a fork.

## What the first fix missed

A second independent test found two faults, with one cause: only blocks in the backups were compared, and a backup has only the latest.

- In a running term, a fork passed if the longer chain's backup began after the other's last block. The rebuild was given the other chain's receipt or store, and undid 500.00.
- In a term that had ended, a store that was only stale was called a possible fork.

Each header counts the decisions so far, and the rebuilt catalog names the segment of each decision. So the rebuild and `archive resume` now [read the segments](../../crates/cli/src/bin/tallyport/archive/ancestry.rs) in the place of each witness.
The witnesses are the receipts, the replicas' latest blocks, and each store's latest block, last segment and copies of an open segment. Two blocks that claim one decision's number are a fork, whatever their heights.
If no store has the segment, a witness's decision must still lie within the dates that the catalog gives. A store of an ended term is doubted only if its last decision could not be compared.

**Cost.** For each store, one more segment and the copies of the open one are read and proved. So are up to two segments for each witness. The time was not measured.

A running replica shows only its latest header, which counts decisions and does not name them. So the rebuild refuses if that block is in none of its stores. The operator of a replica that is long behind must then give its store, or stop it.

**What is left.** If every store lacks that segment, as after pruning, a witness of a running term cannot be compared. Refusing would also refuse every old receipt, so it passes, and the answer counts any segments that were lost.

The last six tests in [rivals.rs](../../crates/cli/tests/end_to_end/archive/way_back/rivals.rs) cover this.
