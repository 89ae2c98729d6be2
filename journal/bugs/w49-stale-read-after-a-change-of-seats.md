# W49: a stale read after a change of seats

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** `lookup` gave a commit at height 29, and the next `balance` was of height 22.

**Cause.** A block with a retired signer is believed once three present replicas have sent it. That path raised no height and kept no header. So a gateway's `Tallyport-Seen` could be too low as well.

**Fix.** Such a block is now accepted like any other. If retired keys could have forged the certificate, only the vouched block's own height is kept, since a descendant in the proof may be made up.

**Test.** `what_retired_keys_could_have_forged_needs_the_word_of_three_present_replicas` now checks the height and the header.

**Cost.** None.
