# W168. The manual led to wrong payments

**Status.** Fixed.

**Found** by an independent test, by a language model, which followed the guide to the letter.

**How it showed.** The guide's outbox never took a payment out, and said to send it all again after a crash. An id is remembered for seven days, so that pays every older payment again. It also repeated one undecided payment for ever before it sent the next.
After the quick start, the guide's return paid back the README's payment. Its acceptance used a dated key that expired within a minute, and it did not say that an id which is a UUIDv7 expires too.

**Cause.** The guide's test ran it once, at speed, on a new network, and never with a week between two steps.

**Fix.** The outbox is sent in passes, and a decided payment leaves it. The return picks its credit by the end-to-end id, and the acceptance has the bank's own id.

**Cost.** None.

**Test.** `the_guide_prints_what_it_shows` runs the new steps, and demands that both payments have left the outbox.
