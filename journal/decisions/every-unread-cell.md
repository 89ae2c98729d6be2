# Every unread cell of a spreadsheet is judged by one rule

**Topic.** Commands and operations

**Status.** In force

**Problem.** A sheet says in many places what its amounts are: a title, a heading, a further column, the row of totals. [Thirteen sheets](../bugs/w161-a-sheet-in-dollars-paid-euros.md) got past five separate guesses.
But a sheet with a title, names and addresses is an ordinary file, and must pay with no flag.

**Decision.** One function finds *hints* in any text, and one hint that cannot mean the network's currency, or that marks a line as a debit, refuses the file. A sure hint counts anywhere: a sign, a code that is no word, a plural such as `dollars`, or `debit`.
A hint that is also a word or a name counts only as a whole phrase, and in a further column only if most of its cells are such hints or short marks.

| Option | Verdict |
|---|---|
| Refuse every unread cell | The simplest, and the only one that is complete. Nearly every real payroll has names, so everyone would pass the flag without reading it. |
| Count every code and name anywhere | `BOB SMITH`, `ALL STAFF`, `12 Pound Lane` and `Sterling Engineering` would be refused. |
| Split words at every digit | `CAD1` is a group of about one UUID in a few hundred, so large files would be refused by chance. Only figures with decimals part a word. |
| Take all signs from `iso_currency` | It has one for each currency, and those include `K` and `M`. `5 K` would be read as five kwacha, and `Helena, MT` as meticais. We take its codes, names and signs that are no Latin letters, and keep our table of what spreadsheets write. |
| Drop both rules about a column's form | Rejected. `EUR` beside `Zloty`, or the German marks `S` and `H`, are in no list of ours, and were refused before. So a column with one bare currency may have nothing else, and one of mostly short marks is still a doubt. |

**Our first version was worse in both directions.** It let one doubtful hint refuse a column, and spared eight kinds of heading, such as `payee` and `address`. An independent test, by a language model, found 14 sheets that it paid and the old reader had refused, such as `Payee Dr/Cr` and `Wynagrodzenia w zł`.
It also found 12 ordinary sheets that were now refused, for `Aud Hansen`, `bob@example.com` or the surname `Leone`. So no majority decides a sure hint, but doubtful words do need one, and a list of headings cannot replace it.
Two of those sheets stay refused. In Windows-1252 the `à` or the dash of a title is one byte that is no UTF-8, just as `£` is, and the message says to save the file as UTF-8.
A third test found that one `Dr` among several `Credit` had become too doubtful to count. It now counts in any column that marks a credit. That test also found innocent text that is still refused, such as the title `Acme(R) payroll`, the heading `Hours (FT)` and the address `aud@example.com`. A flag or another title gets past each.
A cell such as `Salary (KES)` [still paid](../bugs/w216-a-currency-that-is-also-a-word.md), so brackets now make a code or a name sure.

**What no reader can tell.** A currency or a debit that is spelt out in a language that the lists lack, in a column with no bare currency, gets only the warning that names each unread column.
A network that has named no currency takes a file that is wholly in any one.
