# W32. A new network called a paid key unpaid, and paid a payroll again

**Finding.** A network that opened with another's closing balances said that an old key "never applied, and never will", and advised a new one. A key under a minute old
was even paid again. Now its manifest has `opened_ms`, and the client neither sends nor looks up an earlier id. The gateway and the commands inherit that one check.

**Status.** Fixed for keys, and for payrolls on a network that opens from a `closing.csv`. Fixed for keys. Fixed for payrolls on a network that is made from a `closing.csv`, or with `--successor`. If the planner cuts the file's mark out and gives no flag, an old file that was copied since the opening is still paid.

## Where the date comes from

| Option | Verdict |
|---|---|
| The certified time of the first block | It would cover existing networks. But no question returns it, history may be pruned, and an offline client could not know it. |
| A flag that names the earlier network | Exact, but whoever forgets it pays twice. |
| A date in every new manifest | A network with generated money has no past. Its first minute would lose the final "no" for nothing. |
| **A date whenever the balances are imported** | The plan has the digest of the closing balances, so it is made after the earlier network has stopped. |

It is hashed only into the plan's digest. A plan that is dated ahead would keep its network from taking requests, so every party checks it against its own clock.

A payroll's ids are dated by their minute, up to 65 s before they are made. They get two minutes' grace, or no payroll could be paid in a network's first minute.

## Payrolls without a key

A name has no date, and a first network cannot be told from a second.

| Option | Verdict |
|---|---|
| Demand a key on every such network, or for its first month | Safe, but every real deployment imports its balances, so every first payroll would be refused. |
| Keep a record beside the file, or in the user's home | It misses another machine, as the file's date does, and is one more thing to lose. |
| The time when the file was last written | The first fix. It catches only the file that is simply run again, and refused any older file on a trial network. |
| Carry the old payrolls' names over | The closing export reads no history. A name does not show a renamed copy, and `wages.csv` would be barred for good. |
| Refuse for some weeks on a successor | A rerun is promised to be safe however much later it comes. |
| **A network that is planned as a `--successor` always demands a key** | It rests on no file's time, and a cooperative whose entries were pruned has the same rule. |

A planner can forget the flag, and a test showed the old payroll paid again from an untouched `closing.csv`. So the file now says what it is.

| How to know a `closing.csv` | Verdict |
|---|---|
| Its name, or its exact heading | Lost when it is renamed or saved again. |
| Its column `status` | Any bank's books may have one, and the advice for frozen accounts is to remove it. |
| A title line | Lost when the sheet is sorted or tidied. |
| **A column `tallyport_network`, on any line** | It survives all of those, for 9 bytes an account. |

The flag stays for balances that lack the column, and the plan's answer names it. A deployed network with neither still refuses a file that is older than its plan,
which costs a first network little, since its plan is days older than its opening. It allows 2 s, by which some file systems round a time down.
Without them, a first network refused a payroll that a script had written just before the plan. So this is a last warning, and no promise.

## Independent review

A language model that had not written the fix reviewed it, and made the change above.

The date was first hashed into the network's id, so the Python client of release 0.1.0 refused every such manifest. The plan's digest had it already, and so the id
needs it no more. That alone would have let a second `deploy join` take a manifest without the date, since only the first compares it with the plan. Now each does.
A `dev` network has no plan, and whoever can edit its manifest has all of its keys.

The advice to give a refused payroll a new key spoke only of the earlier network. A payroll that this one had paid under a key, and that was run again without it, would have been paid twice.

What held: on a successor, the Python client of release 0.1.0 pays a new key, and calls keys from 30 s and an hour before unknown.

A second review found that the three tests which replaced the test of a file's date had lost three cases: an old file with a `--name`, a new file, and an old key on a network that is no successor. They are back.
