# W32. A new network called a paid key unpaid, and paid a payroll again

**Finding.** A network that opened with another's closing balances said that an old key "never applied, and never will", and advised a new one. A key under a minute old
was even paid again. Now its manifest has `opened_ms`, and the client neither sends nor looks up an earlier id. The gateway and the commands inherit that one check.

**Status.** Fixed for keys. A payroll without a key is dated by its file, so an old file that was copied since the opening is still paid.

## Where the date comes from

| Option | Verdict |
|---|---|
| The certified time of the first block | It would cover existing networks. But no question returns it, history may be pruned, and an offline client could not know it. |
| A flag that names the earlier network | Exact, but whoever forgets it pays twice. |
| A date in every new manifest | A network with generated money has no past. Its first minute would lose the final "no" for nothing. |
| **A date whenever the balances are imported** | The plan has the digest of the closing balances, so it is made after the earlier network has stopped. |

It is hashed only when present, so no existing id changes. A plan that is dated ahead would keep its network from taking requests, so every party checks it against its own clock.

A payroll's ids are dated by their minute, up to 65 s before they are made. They get two minutes' grace, or no payroll could be paid in a network's first minute.

## Payrolls without a key

A name has no date, and a first network cannot be told from a second.

| Option | Verdict |
|---|---|
| Demand a key on every such network, or for its first month | Safe, but every real deployment imports its balances, so every first payroll would be refused. |
| Keep a record beside the file, or in the user's home | It misses another machine, as the file's date does, and is one more thing to lose. |
| **The time when the file was last written** | It catches the file that is simply run again. It allows 2 s, by which some file systems round that time down. |
