# S1: whoever coordinated a deployment could take six of a shard's keys

**Status.** Fixed.

**How it showed.** With eight machines, one is left out of each shard. The coordinator sent each operator a plan of its own, in which that
operator was the one left out of shard 0. So nobody made six of the shard's keys, and the coordinator did. All ten parties
joined the same network id, and a receipt that the coordinator had forged verified.

**Cause.** Each party checked the manifest against its own plan, and the parties compared only the id, which left out who sits where.

**Fix.** A deployed manifest has the plan's digest, the id covers it, and every `join` holds it to the digest in the party's own part.
Parties with one id therefore have one plan, and each has found its own keys at the seats which that plan gives it.
A manifest without a plan hashes as before, and no party can join one.

Three neighbours of the attack were closed with it:

- One plan for all could spell a machine's name in two ways, such as `a1.example.net` and `A1.example.net`. The operator would make keys only for
  one spelling. A host now has one spelling. Two different names of one machine cannot be told apart, so `join` lists every machine, and each must be answered for.
- Addresses and timing are outside the id, so parties with one id could have different ones. They now compare a fingerprint of the whole
  manifest, and a later `join` lists all that changes.
- `join` ignored `--opening-csv` in a folder without replicas, so a cooperative that gave it had checked nothing.

Putting the addresses themselves in the id would have made a new network of every move.

**Tests.** In `coordinator::`, `parties_that_were_each_told_of_other_seats_cannot_join_one_network`,
`a_seat_cannot_be_kept_from_its_machine_by_another_spelling` and `a_later_manifest_shows_what_it_changes_and_has_another_fingerprint`.
Four new vectors hold both verifiers to the id.

**Cost.** The manifest has a new field, and [a deployed network's id](../../docs/receipt.md#the-network-id) a new format. A verifier from before refuses such a manifest.
Parties must still read the plan, and hear from each other.

## What the first fix missed

The coordinator could put a seat on a misspelt host, make its key, and have everyone join. When the slip was noticed, it sent a second manifest with the address put right,
as for a replica that has moved. Every `join` took that, with one fingerprint and with only true machines in its list, and the key was still the coordinator's.

A machine's `join` now refuses a manifest that puts a replica on that machine whose key is not in its folder. The test is
`coordinator::a_seat_that_was_kept_by_a_slip_in_its_name_is_not_handed_over_by_putting_the_name_right`. The cost is that a replica's folder must move before the two machines join,
and that two parties' folders cannot share a host's name.

**That move locked both machines out of a restore.** `deploy restore` took its list of keys from the party's part, which no move changes. On the machine that had gained a replica
it left that key out, with exit 0. On the other it looked for a key that was gone. `join` also named the wrong places as held. Both commands now go by the replicas' folders that are there.
The test is `deploying::after_a_replica_has_moved…`. The cost is that `restore` no longer notices a backup from which one replica's whole folder is missing. It prints the replicas that it restored.
