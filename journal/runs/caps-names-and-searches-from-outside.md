# Caps, names and searches, from outside

An independent test, by a language model that wrote none of the product, ran [`caps-from-outside`](../scripts/caps-from-outside/run.py) on real processes.
**In nine runs and 65,123 recorded calls, no payment was lost or doubled, no cap was passed, no name was found on a disk, no answer was false, and no process ended by itself.**
It found one refusal, [H94](../bugs/h94-a-search-stops-at-a-pruned-stay.md), and [four small faults](#small-faults).

## The promises

| Promise | Source | Broken if the record has |
|---|---|---|
| A commit is never lost, and applies whole and once | P1, P2 | Other entries than its outcome. A failed audit, or a flaw in the archive |
| A key, a payroll or an ISO 20022 payment pays once | P10, P200 to P202 | What [`pay-once`](nothing-is-paid-twice.md) rejects. A repeat or a rival copy with another outcome |
| No new debit passes a cap | P210 | A net debit over the cap, at a cooperative that never returns a credit. A payment over the maximum, or one during the agent's stop |
| None that fits is refused | P210 | A refusal without a cap, or under the maximum. At rest, a refusal of exactly the headroom |
| No cap stops an acceptance or a return | P210 | Such a refusal |
| A position is true, survives moves and a resume, and counts each settlement once | P211 | A position that is not the statement's sum at its height. At rest, other holds than the open reservations |
| A blocked account is paid and does not pay, and it or a frozen one can return a credit | P212 | Any other outcome |
| A search is whole | P213 | A search, by either side and just after the outcome, that differs from it. At rest, one that differs from the statement, in either order |
| Only the payee's cooperative reads names, and they decide nothing | P214 | Names that no copy had, or in a debit. A false `names_sent`. Names that were dropped. A name in any folder, log, archive or export |
| An ordinary pacs.008 is paid | P215 | A rejection of one with a business header, BICs, a purpose and an address |
| Webhooks tell what the statement has | docs/webhooks.md | An event that differs. Judged on build B, except across a resume |

## The runs

Two or three shards serve six cooperatives through six gateways. Callers pay with names, race copies of one key, search, return, reserve, pay jointly and block accounts, by HTTP, ISO 20022 and, on build B, Python.
The agent settles, and lowers and lifts a cap, with commands that are killed. The council moves cooperatives, gives moves up, and replaces keys of both kinds. `pay-once`'s clients run beside them, against a cap.
Replicas and gateways are killed, paused, wiped or rolled back to an old disk. On build B replicas are also seeded from the backup. `faults` also pauses whole shards, and `upgrade` begins with 76339acc.

Build A is a debug build from shortly before B, which is the release build of the round's last product code. The machine had a load of 30 to 260 on 32 cores, so times were not judged.

| Scenario and seed | Build | Calls | Entries | Handovers that the command saw | Faults of replicas | Faults of gateways |
|---|---|--:|--:|--:|--:|--:|
| `faults` 2 | A | 8,498 | 3,540 | 9 | 53 | 10 |
| `resume` 3 | A | 6,425 | 2,723 | 8 | 36 | 9 |
| `upgrade` 4, the control | A | 6,242 | 3,015 | 0 | 23 | 2 |
| `faults` 5, one liar in a shard | A | 8,497 | 3,410 | 11 | 24 | 11 |
| `faults` 6 | B | 9,091 | 3,918 | 13 | 59 | 16 |
| `upgrade` 7 | B | 6,153 | 3,230 | 4 | 43 | 5 |
| `upgrade` 8 | B | 6,788 | 3,299 | 6 | 36 | 2 |
| `resume` 9 | B | 5,956 | 2,459 | 10 | 33 | 10 |
| `faults` 10, two liars in a shard | B | 7,473 | 3,388 | 14 | 0 | 11 |
| All | | 65,123 | 28,982 | 75 | 307 | 76 |

The control misstated one outcome and one settlement, and the verdict reported those two and nothing else. `upgrade` 7 reported 73 webhook events of 76339acc's gateways, which have no `booked_ms`. That was a fault of the verdict, and `upgrade` 8 ran with the mended one.
A first run was given up, since the rig put a copied folder in a replica's place, and the replica rightly refused it.

| Other run | Build | Result |
|---|---|---|
| [`moves-from-outside`](moves-and-upgrades-from-outside.md), `upgrade` 1 | A | 14,673 calls and 10,151 entries. Nothing was broken |
| [`edges.sh`](../scripts/caps-from-outside/edges.sh): payrolls against caps, odd names, the agent's key, a new network | A | The small faults below. On B its last step raced with the start of `dev`, and was not judged |
| [`pruned.py`](../scripts/caps-from-outside/pruned.py): searches after moves and a prune | A and B | H94. No search that was answered lacked an entry since its `known_since_ms` |
| The lab's `mayhem`, with once-keys and a move, at 1,000 a second, beside three other networks on eight cores | B | No violation. 12.6% failed as overloaded |
| The lab's `amnesia`, likewise, with 3.6 million accounts | B | **18 transfers were late, by up to 1.9 s, and 22.0% failed.** There was no other violation |
| The same once more, without the other networks | B | No violation. The slowest took 2.9 s, and 1.6% failed as overloaded. The machine's load was still about 190 |

## Small faults

- `GET /v1/caps` can give an integer beyond 2⁵³, against docs/gateway.md. After `caps settle 3 --number 1 --paid-in 90071992547409.91`, a cooperative that is owed money has a `net_debit` below -2⁵³.
- `caps lower 3 --net-debit-cap 90071992547409.91` says `Set`, and the cap is `none`.
- A whole payroll's lines to one account are judged together against the maximum payment: two lines of 1.00 are declined under a maximum of 1.00. docs/caps.md said that a payroll is judged line by line, and has been corrected.
- A gateway that is upgraded from 76339acc logs that its cache of entries "belongs to another cooperative or another network", and fills it again.

The other three have since been fixed, each with a test that failed before. In JSON, `net_debit` and `headroom` now stop at 2⁵³ − 1 either way. Refusing such a settlement would not have been enough, since later payments move the sum too, and refusing the read would hide the three parts, which are exact.
The command refuses that amount as a cap, and points to `none`. The gateway says that its cache has the format of another release.

## The tests that were changed

Every hunk since 7cee1f0d that removes a line from a file of tests was read, up to 5a884b6041, with the changes to the simulator's checks. No seed was changed, and no test was switched off.

| Change | Reading |
|---|---|
| 140c2063b0 widens the simulator's `do_dates_disagree` | **Eased.** A move need no longer finish while the destination's booked date catches up after a long outage. That follows a new refusal of the product, [L58](../bugs/l58-a-move-handed-on-a-wrong-date.md) |
| ba40153960 has `archive/s3.rs` ask for an entry of each spoiled segment as well as an id | The faults, the count of repairs and the limits are the same. It no longer shows that a lookup alone finds forged entries, which a lookup no longer reads |
| 9edc891634 cuts the burst of `test_iso20022_far_away.py` from 6,000 payments to 400 | **Eased**, and undone by 5a884b6041 |
| f3e395f96e starves the gateway for longer in `crowds.rs`, and `line.rs` begins with a line that has already refused | They follow the product's new 1.5 s before a first refusal, and assert the same |
| 1550e295e9 puts `INTERVAL_MS` in `distance.rs` back from 40 to 60 | It follows the product's interval. The bound on a gap, `INTERVAL_MS + 120`, thus grows by 20 ms |
| `account_memory.rs`, `audit.rs`, the limits of once-keys, and the rejections of ISO 20022 | As strict, or stricter |

## Not tried

Wrong clocks, power cuts, partitions, separate machines and high rates. Whether a refusal for the net debit cap was right under load: that was tried only at rest. Liars across an upgrade or a resume. A change of seat.
Whether any replica took a snapshot by invitation. Names in compressed files, where `grep` would not find them. `amend plan`, the console and the alerts. A search among millions of entries.
