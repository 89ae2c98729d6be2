# W133. A pacs.002 broke two rules of its own definition

**Status.** Fixed. **Found by** a review, by a language model.

**How it showed.** A message with one pending and one rejected transaction got the group status `PDNG`, which `GroupStatusPendingRule` forbids.
The answer to a pacs.028 had one `OrgnlGrpInfAndSts` and an `OrgnlGrpInf` in each transaction, which `OriginalGroupInformationSinglePresenceRule` forbids.

**Cause.** The tests checked what an XSD checks, and no XSD has these rules.

**Fix.** A group with both statuses has no `GrpSts`. For the second rule there were three ways.

| Way | Against |
|---|---|
| Drop each transaction's `OrgnlGrpInf` | The manual promises to carry it back. |
| Drop `OrgnlGrpInfAndSts` | The manual promises to carry the question's own `MsgId` back. |
| **List the question and each group that it names, and let every transaction name its group** | It is a little longer. Every element that a program read before is still in its place. |

**The other rules.** We read rules C1 to C26 in the definition of pacs.002.001.16. The rules for accepted, rejected and received groups held already, and a reason always has `AddtlInf`.
The rule for a currency's decimals is W127's matter. An IBAN's country code is `XT`, which the manual states. The others concern elements that a gateway never writes.

**Tests.** `read_pacs002` checks the rules for groups in every report of every test. `test_a_group_that_is_partly_pending_and_partly_rejected_has_no_status` and `test_the_answer_to_a_question_lists_each_group_that_it_names` both failed on 76339acc.
