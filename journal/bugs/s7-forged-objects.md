# S7: one forged object in a store took a replica's memory, or a command's

**Status.** Fixed.

**How it showed.** A segment of 4 MiB took 600 MiB of each replica that a statement reached. A shipment of 64 MiB took 2 GiB of `archive verify`.

**Cause.** What a store sent was expanded before anything about it was checked. Up to 128 proofs each got a copy of made-up headers, a segment's records were all decoded before its first
certificate was looked at, and a backup had the memory of the replica's own disk, which is no limit.

**Fix.** What is short and certified is checked first, and bounds what is long.

| What is read | Now |
|---|---|
| A cooperative's extracts | Headers are counted while the proofs are built. Records are read 128 at a time, and only the wanted lines are kept. |
| A whole segment | Its certificates and roots come first. Then one block at a time is put together and checked, for as long as the ledger would not have ended the segment. A block of over 1 MiB is hashed before it is kept. |
| A segment of unusual length | A replica reads one at a time, and keeps one. Each waiting question could otherwise hold 256 MiB. |
| A shipment | All its headers are proved before any inputs are decoded. Each block then has the room that a peer's has. |
| A backup's snapshot | It has the usual room, and what full streams could need. A replica reads its own back only up to the length that it wrote. |

**Tests.** The archive's `outsize::a_forged_segment_in_the_store_does_not_take_a_replicas_memory` and `forged::`, `a_store_has_a_forged_shipment_of_64_mib_for_the_command_that_verifies_it` in `denial`,
and `a_false_snapshot_in_a_store_takes_under_six_times_its_size` in `memory`. True long objects still get through in `outsize::`, `piles::` and `downloads::`.

**What the first fix missed.** A replica that starts [looks in its store](l10-witnesses.md) for later blocks. It read the last shipment whole, up to 4 GiB, and decoded the last segment's records
unproved: a forgery of 6.6 MB took 183 MB. It now goes through a shipment 4 MiB at a time, and decodes only a segment's proofs. A forged copy of indexes could also cost a million hashes
for each read, and is now searched for 16 at most. The tests are in the replica's `backups::`, and `forged::a_copy_is_searched…`. A true shipment of over 4 MiB takes more requests.

**What is left.** An object is still read whole, since nothing certified gives a true one's length: up to 256 MiB of a segment, and 4 GiB of a backup by a command. Decoding it takes a few times that.

**Cost.** A block of over 1 MiB from a store is parsed and hashed twice, and a segment of unusual length takes one more request. Neither was timed.
