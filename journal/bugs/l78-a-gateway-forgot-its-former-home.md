# L78. After a move, a restarted gateway no longer defended what it had confirmed

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A gateway confirmed 70.00 on shard 1, and its cooperative then moved to shard 0. After a power cut the gateway came back whole, and shard 1 came back on three old disks and two replicas that had been down.
The commit was undone in 3 of 3 runs, and its receipt still verified. Without the move, or without the gateway's restart, the shard stayed stopped, as SECURITY.md promises.

**Cause.** The gateway's file has two sectors for the present home's header. Two payments after the move had overwritten the former home's. A running client remembered its former homes, but a new one began with only the present.

**Fix.** A third file, `former-homes`, has a header of each shard that the cooperative has left, and a client that starts with such a header stands witness for that shard too.
The file is replaced only until its headers are from the move's epoch, since every commit at that home precedes those. Keeping it current would have cost a rename and two syncs for each block in which the former home is paid.

**Cost.** One or two such replacements after each move. The gateway then dials its former homes' replicas at each start, as it already did until it was restarted. Earlier releases ignore the file.
A gateway that an earlier release had already restarted after a move has no such header.

**Test.** `a_restarted_gateway_still_defends_what_it_confirmed_at_a_former_home` fails without the fix.
