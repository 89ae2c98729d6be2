# L41: a gateway dropped its own header if its manifest lacked that term

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Its `network.toml` was read-only while a seat changed hands. After a restart it was no witness, and three old disks undid its payment.

**Cause.** The amendment was saved once or never, and a header that the manifest could not verify was dropped.

**Fix.** A gateway [keeps its amendments](../decisions/no-answer-before-its-header.md) beside its header, and tries until that works. A full disk may still refuse them, so a kept header of an unknown term is no longer dropped. Replicas check it themselves.
That header also shows a command whose manifest is read-only that its heights are from after a resume, so it does not lower them each time that it hears of it.

**Test.** `a_gateway_keeps_the_amendments_that_its_header_needs`, and `a_header_from_after_a_resume_that_the_manifest_lacks_is_kept`.

**Cost.** None.
