# Home admits an id a minute ahead, and nobody holds a request for its date

**Topic.** Format 3.

**Status.** In force.

**Decision.** In format 3 home admits an id that is dated up to 60 s ahead. A gateway or a command sends such a request at once, and refuses a later one at once.

**The problem.** A gateway took keys that were 60 s ahead, but home admitted only 10 s, and the gateway held the request for the difference. A key that was 25 s ahead was still pending after 12 s.
That wait was what remained of [T24](../bugs/t24-keys-of-a-wrong-date.md), and it was how a slow date held up every transfer in [H24](../bugs/h24-slow-clocks.md).

## Options

Only the last was built.

| Option | Against |
|---|---|
| Refuse keys that are over 10 s ahead | The documents promise that they pay, so a bank whose clocks are 20 s fast would stop |
| Withdraw them | The same bank would have every payment aborted |
| Change the rule `id_lead_ms` | It is hashed into the network's id, and no amendment can change it |
| **Format 3 applies the greater of that rule and 60 s** | A queue holds two minutes of young ids, where it held 70 s |

`Directory::rules` gives the rules as its epoch's format applies them. So the ledger, the gateway's set of paid keys and the time in `closing.csv` all followed with no change of their own. `status` still calls a date wrong from the manifest's 10 s.
A search for an entry that starts from its id's time now begins two minutes before it.

**That alone would have ended H24 only up to 30 s.** Beyond that, gateways and commands called their own clocks wrong. Simply allowing 60 s would have been worse: a gateway withdraws a key that is late by its own clock, so one that is 55 s fast would abort every right key that is 5 s old.
So between 30 s and 60 s ahead, a gateway sends what is timely by its own clock, and refuses the rest as `clock_wrong`, which spends no key.

## Costs and limits

- A successor network opens up to 60 s after its predecessor's last decision, where that was 10 s.
- A request that is dated 60 s ahead can start at any time in two minutes.
- A date that is over 60 s slow still stops transfers. That takes three faults in a shard, and the rules for voting on dates were left alone.
- [H8](../bugs/h8-forgotten-dates.md) and [H82](../bugs/h82-clocks-half-put-right.md) remain.

## Checks

The marked tests of T24 and H24 pass with their limits unchanged, and H24's now has a clock that is 55 s slow too. `gateway::clocks` has a gateway and a command that are 50 s ahead, and the hold of format 2.
