# H66. A client never heard that a resume had overruled its amendment

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [H57](h57-an-abandoned-amendment.md).

**How it showed.** An amendment was executed, and all disks were lost before a store had it. The resume took its number. A gateway and a command that had followed it got no more answers.

**Cause.** Every key was fresh, so no link opened. The exchange of news then compared only epochs, which were equal. Only a later amendment raised a dispute.

**Fix.** A client asks a replica that is not ahead for its last amendment. Any amendment that differs from its own raises a dispute. That also covers a client with two abandoned amendments.

**Test.** `programs_follow_a_resume_that_overrules_amendments_which_no_store_had` failed before.

**Cost.** One more exchange after a client's failed handshake, in a network that has been amended. No message changes.

An independent test, by a language model, read the fix and reran its case on real processes, and found nothing. It tried no new fault.
