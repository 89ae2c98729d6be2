# W77. `archive verify` passed a spoiled copy of indexes

**Status.** Fixed.

**Found by** an independent test, by a language model. With junk in `indexes/`, it said "Whole".

**Cause.** A walk falls back on the segment that carries an index, and said nothing of that.

**Fix.** `verify` holds each copy to its segment. A copy that is absent is no flaw: no history is missing, and the scrub writes it.

**Test.** `verify::a_spoiled_copy_of_indexes_is_a_flaw`.
