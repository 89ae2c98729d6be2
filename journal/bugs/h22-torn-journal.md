# H22: a power cut during a long write kept a gateway from ever starting again

**Status.** Fixed.

**How it showed.** One sector in the middle of the journal's last write was set to zeros, as a power cut can leave it. The gateway ended at each start with `ChecksumMismatch`.

**Cause.** `fjall` leaves out a last write that lacks its end. One that has its end and lacks its middle it takes for damage. It takes a request of over 512 bytes, such as a payroll.

**Fix.** After that error the gateway [cuts off](../../crates/gateway/src/journal.rs) the last write, and tries once more. Nobody was answered for a write that was not synced. If the fault lies earlier,
the journal is put back as it was, and the gateway still refuses to start.

**Test.** `crashes::a_gateway_starts_with_what_it_had_accepted_although_its_last_write_is_torn`.

**What the first fix missed.** One flipped bit in the last write looked like a tear, so the gateway started without a request that had had a 202, where it had refused before. And `fjall` has always ended its journal
silently at a sector that it cannot parse, with every later 202. Nobody then knew to repeat them. The store now counts its writes, and the gateway [notes that count](../../crates/gateway/src/answered.rs) in
another file before each 202. A store that has fewer is refused, with what to do. `crashes::a_gateway_does_not_start_as_if…` failed before. The first test now also takes back the count, as a true tear leaves it.

**What the second fix missed.** An independent attempt cut the power under eight 202s, by copying the image of a mounted ext4. The intact gateway started. But the count had not been synced, so with the journal's first sector
garbled the gateway started too, and said nothing. The count is now synced before each 202, and goes to two sectors in turn, since a power cut can garble it as well. That same run, which was by hand, now ends in a refusal.
The tests in `answered.rs` check only that the file is opened for synced writes, and that one garbled count leaves the other.

A gateway that was killed before it had counted a write also gave a repeat of that request a 202 without counting it. A start now counts all that is on file. `crashes::nor_if_the_202_was_for_a_repeat…` failed before.

**What the third fix missed.** An independent attempt had the disk refuse the count while the journal took its write, and got a 202 that nothing counted. That is now a 503, and the store is opened again as after any failed write.
`crashes::a_request_gets_no_202_while…` failed before. By reading, it found no way to keep an intact gateway from starting, and no sync for a payment that gets no 202.

**What the fourth fix missed.** Another independent attempt found two gaps.

- The count told only of a lost end. `fjall` keeps an older journal until its writes are in tables, and at damage in that one goes on silently with the next, which has the latest count. So the gateway started without
  a request that had had a 202. Each write now also updates a checksum of all that is on file, and a store that does not match it is refused. `crashes::nor_if_the_damage_is_to_a_journal…` failed before.
  It splits a journal by hand. A store that has lost only removals in this way is refused too.
- A count whose sync had failed was read from the cache at the next opening, and taken for synced. An opening now writes the count again, to the other sector. `a_count_that_was_only_read…`, in `answered.rs`,
  failed before. No sync really failed.

**An independent attempt** to have the checksum refuse an intact store failed. By hand, 48 writers kept and removed the same and absent ids in one store, which was killed 44 times over 560,000 writes and 20 journals.
A second store had its disk filled 30 times, and was killed 20 times. Each opened whenever there was room. `request_store::tests::a_store_that_is_intact_opens…` keeps the orders of writes. No power was cut, and no sync failed.
By reading, a store is refused if a build from before the checksum has written to it since it got one.

**What is left.** A damaged request is not recovered, since there is one copy.

**Cost.** Each 202 takes one more entry in the journal, and waits for a second sync, which those that come together share. Each write also hashes its request, a removal reads it first, and a start syncs the count once. That was not timed. A gateway with such damage stays down until its operator moves the store away.
