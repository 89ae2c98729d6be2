# T6: a repeat of a decided key got a 429

This is fixed in part. A 429 is no outcome, so nothing here ever paid twice.

**How it showed.** A key that was dated 9 s ahead had paid. A second gateway that had no room refused it three times, 3 s after its commit.

**The causes.** The lookup before a refusal was skipped until the key's *time* was 2 s old. It needed every shard's proof within a second, though home's
commit would do. And a gateway that is short of CPU refuses before it asks anything.

**The fix.** Every key is looked up before it is refused for want of room. A commit that is in flight admits the repeat without room. That lookup now ends after
its second. Before, the client went on asking the replicas until its usual deadline, though nobody was waiting.

A first fix spared the lookup to the first refusal of a key that was 0 to 2 s old, since a surge is made of such keys. But nothing in a key shows that it is not a repeat, so that is gone.

**What is left.** A gateway that is short of CPU still refuses whatever the key. It could tell a repeat only by looking up every call that it refuses, and
[with 1% of a core](bug-t17-late-refusals.md) it keeps the 10 s only by refusing before it has even parsed the body. So there the two promises conflict, and the prompt
refusal was chosen. Lookups for some of the calls, in a milder shortage, were not tried.

**The tests.** `second_opinions::a_repeat_of_a_key_that_was_dated_a_little_ahead…`, `second_opinions::the_first_repeat_of_a_key_that_looks_new…` and
`in_flight::a_repeat_of_a_transfer_in_flight…` pass. `crowds::a_gateway_that_is_short_of_cpu_gives_repeats…` is marked, and shows what is left.

**The cost.** In an overload, every call that is refused for want of room costs a lookup, and holds its connection for a second longer.
