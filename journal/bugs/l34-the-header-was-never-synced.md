# L34: a gateway's header was never synced, and its only copy of a 202 was called a cache

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** By reading the documents. A power cut could take the header back by as much as the kernel had not written. The documents said that `data/` "may be lost".

**Cause.** The header had been added as a best effort, beside a store that once was only a cache.

**Fix.** The header and its amendments are synced before any answer, by the [keeper](../decisions/no-answer-before-its-header.md). It has two sectors, so a torn write leaves the one before. The names of `gateways/COOP` are synced too, which the first start had left to the file system.
A 202 was already synced. It still has one copy: a second needs another machine, and a 202 is given just when the shard cannot be counted on. The documents now say what it survives, and that a lost disk needs a repeat.

**Test.** `a_gateway_keeps_the_amendments_that_its_header_needs`, and the client's `a_commit_that_comes_during_a_write_waits_for_the_next`. No test cuts the power under the header's file.

**Cost.** At most one sync a block. `data/height` grows to 8 KiB. Release 0.2.0 reads its first sector, which is at most one write behind.
