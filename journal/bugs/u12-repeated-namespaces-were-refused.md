# U12: a full message that repeated its namespaces was refused

**Status.** Fixed.

**Found by** an independent test of [W45's fix](w45-malformed-xml-paid.md), by a language model. No release had it.

**How it showed.** A pacs.008 of 100 payments declared three namespaces on every element. It got a 400, and 0.2.0 paid it.

**Cause.** The new parser was limited to 4,096 bindings.

**Fix.** The limit is 16,384.

**Test.** `only_well_formed_xml_is_read`.

**Cost.** A message with many namespaces can take longer to parse, which was not measured.
