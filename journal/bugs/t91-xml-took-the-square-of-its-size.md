# T91. One cooperative's ISO 20022 messages stopped a provider's others

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** One of a provider's eight cooperatives sent 40 messages of 246 kB, each with 35,000 empty `<Purp/>`. The seven others waited up to 62 s, and over half of their payments got a 429. Messages of the same size that were padded with spaces took 0.1 s.

**Cause.** Elements that are passed over were removed one at a time from the front of a vector, which takes the square of their number. That runs on a paying thread, before the message has its place in the line.

**Fix.** Each path is removed in one pass.

**Cost.** None. A second parent of the same name now loses such elements too, and is still refused for whatever else it has.

**Test.** `a_million_elements_are_passed_over_in_one_pass`. It asserts no time, but the square of a million outlasts the test runner's limit.

**What the first fix missed.** A second independent test found another square, in the XML parser: one element with 15,000 `xmlns:` declarations took 300 ms, and 40 such messages held the neighbours for 10 s. An element may now declare 64, which is counted before the parse. `only_well_formed_xml_is_read` has the case. The parse still runs on a paying thread, so a further square would do the same harm.
