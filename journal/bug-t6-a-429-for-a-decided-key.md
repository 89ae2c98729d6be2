# T6: a repeat of a decided key got a 429

This is fixed in part. A 429 is no outcome, so nothing here ever paid twice.

**How it showed.** A key that was dated 9 s ahead had paid. A second gateway that had no room refused it three times, 3 s after its commit.

**The causes.** The lookup before a refusal was skipped until the key's *time* was 2 s old. It needed every shard's proof within a second, though home's
commit would do. And a gateway that is short of CPU refuses before it asks anything.

**The fix.** A key that is dated ahead is looked up, and so is any key that the gateway has refused before. A commit that is in flight admits the repeat
without room. `in_flight::a_repeat_of_a_transfer_in_flight…` shows that last part.

**What is left.** The first refusal of a key that is 0 to 2 s old has no lookup, since a surge is made of such keys and lookups would add to it. A gateway
that is short of CPU still refuses whatever the key.

**The tests.** `second_opinions::a_repeat_of_a_key_that_was_dated_a_little_ahead…` passes. `second_opinions::the_first_repeat_of_a_key_that_looks_new…` is
marked, and shows what is left.

**The cost.** In an overload, a caller that repeats within 2 s, or whose clock is fast, costs a lookup and waits a second longer for its refusal.
