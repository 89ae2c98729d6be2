# W187. The file of unpaid lines had the paid one of two equal lines

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Two members owed one landlord the same rent. Release 0.2.0 paid the second line, and was declined the first. After the switch the rerun wrote the paid line to the file of unpaid lines. That file was paid as the manual says, so one member paid twice and the other never.

Where the file did have the right line, its run on the same `--date` was refused with "every line is paid". That was a regression from [the search for a payroll by its lines](../decisions/what-a-payroll-cannot-know.md).

**The cause.** The check of earlier releases' payments compared only payees, amounts and references, and struck out the first equal lines of the file. [W160](w160-a-correction-repeats-an-end-to-end-id.md) had mended the same mistake for once-keys only.

**The fix.** Both paths now pair payments with lines in one function, `equal_lines::pair`. A file that has the name which the command gave it is not searched for by its lines, since the run that wrote it has made that search.

**A wrong guess.** Comparing payers and end-to-end ids seemed to end the refusal too. But two lines can be equal in everything, and then nothing in the unpaid one tells it from the paid one. It would also have let a new export with new ids pay again under a forgotten `--key`.

**Cost.** None in requests. A renamed copy of the file is still refused if it has an equal of every line that the old payroll paid. The refusal now says that lines which were left unpaid may take a later `--date`.

**Test.** `old_payrolls::the_file_of_unpaid_lines_has_the_unpaid_one_of_equal_lines_and_can_be_paid` failed without the fix.
