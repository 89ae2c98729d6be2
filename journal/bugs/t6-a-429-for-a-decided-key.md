# T6: a repeat of a decided key got a 429

**Status.** Fixed for a gateway's own aborts and for keys from before its start. [The rest](../decisions/bounding-the-debt.md#repeats) is a stated limit, since a refusal must cost the replicas nothing. A 429 is no outcome, so nothing here ever paid twice.

**How it showed.** A key that was dated 9 s ahead had paid. A second gateway that had no room refused it three times, 3 s after its commit.

**The causes.** The lookup before a refusal was skipped until the key's *time* was 2 s old. It needed every shard's proof within a second, though home's
commit would do. And a gateway that is short of CPU refuses before it asks anything.

**The fix.** Every key is looked up before it is refused for want of room. A commit that is in flight admits the repeat without room. That lookup now ends after
its second. Before, the client went on asking the replicas until its usual deadline, though nobody was waiting.

A first fix spared the lookup to the first refusal of a key that was 0 to 2 s old, since a surge is made of such keys. But nothing in a key shows that it is not a repeat, so that is gone.

**Short of CPU.** Such a gateway cannot look up every call that it refuses: [with 1% of a core](t17-late-refusals.md) it keeps the 10 s only by refusing before it has even parsed the body.
But it follows its cooperative's entries anyway, and those have the id of every transfer that has paid. It now [keeps the latest](../../crates/gateway/src/dispatcher/paid_keys.rs), and neither the door nor the line
refuses such a key, or one that is older than those entries. That key is looked up for 8 s, and gets its outcome or a 503. If five replicas call it unused, it gets the 429 after all.
A gateway that has no room also looks such a key up for 6 s in place of one, and then gives a 503.

The 429 also said only to wait and repeat. Like a 503, it now says that it is no outcome, and that an earlier call may have paid.

**What is left.** An abort and an account change make no entry, so their repeats can still get a 429. So can a payment through another gateway that this one has yet to see in its entries, and a repeat
beyond the 1,024 that are spared at once. Without room, so can a key that is not among those ids, if its lookup takes over a second. Only a lookup for every refused call would close the first two.

**An attempt at that.** A trial build spared every key, up to the same 1,024 at once. The marked test then passed three times of three, and it failed in one run without the change.
But in [T17's test](t17-late-refusals.md) 10,512 to 13,151 of 80,000 calls were late, where 0 to 1,839 were without it, in three runs of each. So it was dropped: a prompt 429 that is no outcome is the lesser fault.

**The tests.** `second_opinions::a_repeat_of_a_key_that_was_dated_a_little_ahead…`, `second_opinions::the_first_repeat_of_a_key_that_looks_new…` and
`in_flight::a_repeat_of_a_transfer_in_flight…` pass. So do `crowds::a_gateway_that_is_short_of_cpu_gives_repeats…`, `crowds::so_it_does_for_keys_that_another_gateway…` and `second_opinions::a_key_that_the_entries_show_paid…`, which all failed before.
`crowds::so_it_does_for_keys_that_were_aborted` is marked, and shows what is left.

**The cost.** In an overload, every call that is refused for want of room costs a lookup, and holds its connection for a second longer.
The ids take up to about 2 MB, and one insertion into a set for each of the cooperative's own debits. A gateway that starts, or whose follower starts afresh, cannot tell which keys of the next 10 s
have paid. So if it is short of CPU then, it looks up as many as 1,024 of them at once before it refuses them. Speed was not measured.
