# W66: sound payments of ISO 20022 were rejected, with false reasons

**Status.** Fixed.

**Found by** an independent test, by a language model.

| How it showed | Cause | Fix |
|---|---|---|
| An `IntrBkSttlmDt` with a zone got `DT01`. A `CreDtTm` of `24:00:00`, or with 12 decimals, got a 400, and a bare date passed. | Dates were read by jiff's grammar. | They are read by XML Schema's. A key's time is still tried by the old grammar first, so no key changes its id. |
| With 1.00 EUR, 2.00 USD, 3.00 EUR and a `CtrlSum` of 6.00, the two sound payments got `AM10`. | A faulty amount made the sum unknown, and that counted as wrong. | Amounts are summed as they are written, to 17 decimals. If one is no number, the reason says that the sum cannot be checked. |
| An empty `RmtInf` got `CH17`. | Only reading a child removed its parent from the tree. | It is read as an empty party is. |

**Tests.** `test_what_the_schema_allows_is_not_blamed`, and `dates_and_times_are_those_of_xml_schema`.

**Cost.** A `CreDtTm` that the schema forbids now gets a 400.

An independent test, by a language model, read the change and ran the first case again. It found nothing.
