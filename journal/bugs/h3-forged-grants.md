# H3: one cooperative stopped any shard with forged grants

**Status.** Fixed.

**How it showed.** A cooperative dialled every replica of another shard again and again, with its one true grant and 398
forged ones. At 190 dials a second, none of a victim's 150 payments committed.

**Cause.** After the first grant held, a replica checked all the others in one batch on its only thread. The dialler had no
seat yet, so nobody was charged. The frame with those grants was read under a new rate limit for each connection.

**Fix.** In `crates/net/src/tcp/`:

- `grants.rs` refuses a grantor that is named twice, and checks in batches that are no larger than what has already proved
  true. A dial costs at most twice as many checks as its sender has keys.
- `vetting.rs` charges the reading and the checking to the first grantor, over all its connections. It has one check at a
  time, a sixteenth of the thread and 32 diallers that wait. All checks together have a quarter of the thread, and first
  grantors take turns. That bounds cooperatives that pool their keys. A dialler with one grant waits for nobody.
- `records.rs` reads the frame of grants exactly, from full records. Before, empty records could go on for 3 s, and 128 KiB
  of empty frames could follow it.

**Tests.** `grants::` in the `tcp` suite counts the signatures that are checked, and so needs no clock. The unit tests of
`vetting.rs` run in simulated time. `floods::a_holder_of_every_key_…` measures the thread's own time. The first case is
`a_cooperative_of_another_shard_dials_with_398_forged_grants`.

**Failed attempts.** None.

**Cost.** 400 grants are checked in nine batches and not one. Clients with several keys and the same first grantor connect
at once until they have used 50 ms of a replica's time, and then at a sixteenth of its speed. The wire format is unchanged.

**Left as it was.** A stranger's handshake, with the check of one grant, is charged to nobody, because nobody is known yet.
A limit on all strangers together would let a smaller flood keep members out.
