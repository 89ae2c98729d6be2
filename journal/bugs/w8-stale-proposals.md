# W8: a joint transfer that had paid was called unsent

**Status.** Fixed.

**How it showed.** A transfer with a co-payer was completed at one gateway. The other had only the proposal. While a payee's shard was down, or
while it could not reach home, that one answered `awaiting_signatures`, and gave the receipt a 409 with `"retry": "never"`.

**The cause.** The gateway waited up to 3 s for a whole receipt, and then fell back on its own record. A key that had just been made was not
checked at all.

**The fix.** Every answer that would be `awaiting_signatures` passes `confirm_collecting`. It needs a quorum's word that the id is unused, as
of the latest block that the gateway or its caller has seen. If home has committed the body, the record becomes `pending`, with `in_flight_to`.
With neither in 3 s the call is a 503. The shortcut for new keys is gone, since a key's time is only its maker's word. A receipt that may yet
come is a 503, and `no_receipt` is left for an id that came too late.

No quorum can prove that no other gateway holds a complete copy. So `awaiting_signatures` now says that the transfer may still commit.

**The tests.** `second_opinions::a_joint_transfer_that_has_paid…` and `final_answers::a_gateway_that_cannot_reach_its_shard…`.

**The cost.** Each `awaiting_signatures` waits for one round trip to five of home's replicas. That was not measured. A caller that has its
co-payers sign side by side with the first call overlaps it. While fewer than five replicas of home answer, a gateway hands out no proposal.

**What the first fix missed.** Only a `GET` read `Tallyport-Seen`. So two liars and three replicas that lag could make a `POST` say
`awaiting_signatures` to a caller who had seen the commit. Both `POST`s now hold the five replicas to the caller's block too.
`final_answers::a_post_is_not_said_to_await_signatures…` shows it, with a block that no replica has reached. It was not run with liars.
