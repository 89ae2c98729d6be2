# H13: proposals for far views leaked memory, and kept a repaired leader from leading

**Status.** Fixed.

**How it showed.** A liar that proposed the next height for views ages away left 32 entries behind for every block, or 8 GiB a
day. And after 33 such proposals its peers refused all that it proposed, even once it was repaired.

**Cause.** When a final block ruled a proposal out, the room for pending proposals forgot it, but its view's entry stayed. A
leader that lost a proposal from the room could propose for no earlier view, however far away the lost one was.

**Fix.** In `crates/replica/src/chain/pending.rs` and `candidates.rs`, an entry counts against its leader for as long as it exists. Only
the loss of a proposal for a past view, or for one of the next seven, bars its leader from sending it again. That is all that attack 17
needs. A leader's proposal for its next turn is the last to go, so old junk cannot crowd it out.

**Tests.** `proposals_that_a_final_block_has_ruled_out_leave_nothing_behind`, and
`admitted::a_leader_that_has_proposed_for_far_views_leads_again_once_it_is_repaired`.

**Failed attempts.** None. Refusing far views outright was considered and not built: a replica that is behind would have had to fetch proposals that it had been sent.

**Cost.** None was seen. A repaired leader still loses a turn for which its peers hold one of its 32 old proposals.
