# W170. A reference in GBK was paid garbled

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** The four bytes of 薪水 in GBK are also two letters of UTF-8. The payee got those, and the same sheet in UTF-8 was then refused as another payroll.

**Cause.** The reader knew from other cells that the file was not UTF-8, but refused only the cells that had failed to decode.

**Fix.** In a file with any such byte, every cell that is read must be ASCII, as the manual already said.

**Cost.** None for a file in UTF-8 or UTF-16. A file in GBK whose every byte is also valid UTF-8 cannot be told from one in UTF-8, and `--dry-run` shows how it is read.

**Test.** `a_file_in_another_encoding_is_not_read_where_it_happens_to_be_utf_8` fails without the fix.
