# W45: XML that was not well formed paid

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Eleven files that libxml2 refuses got `ACSC`. An amount of `1`, a stray declaration and `00.00` paid 100.00. Of two joined files, one was dropped without a word.

**Cause.** We built the tree from quick-xml's events, and took it for a parser. It is a tokenizer, and leaves most of XML's rules to its caller.

**Fix.** roxmltree decides what is well formed. We compared two parsers with libxml2, on 11,546 mutations of one file: each of 45 troublesome strings at each byte, and cuts.

| Parser | Verdicts that differ | What it wrongly takes |
|---|---|---|
| xml 1.4.0 | 257 | `<` in an attribute, a namespace that is declared twice, wrong names and encodings |
| **roxmltree 0.22.0** | 591 | Wrong values in the declaration, stray colons in names, and an empty prefixed namespace |

Those counts include 194 and 170 namespaces that are no URIs, which the standard does not ask a parser to check.
We had guessed that one of the two would agree in full. roxmltree's gaps are more, but fall in two small classes, and it has limits on attributes and namespaces. So `check_spellings` closes those two.

A running gateway was then sent 19,178 mutations of a pacs.004, of which libxml2 refuses 15,833. It took 104 of those, each with an unused or foreign namespace that is no URI.
Processing instructions and a declaration of US-ASCII, which are sound and were refused, are now taken.

**Tests.** `only_well_formed_xml_is_read`, and `test_no_mutation_that_expat_refuses_is_taken`.

**Cost.** One more crate, and a second pass over each message.

An independent test, by a language model, sent files that were 87,000 elements deep, or had thousands of CDATA sections or namespaces. Each was answered in under a second. It found [U12](u12-repeated-namespaces-were-refused.md).
