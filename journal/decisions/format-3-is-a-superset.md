# Format 3 extends format 2 in one state machine, and a genesis states its format

**Topic.** Format 3.

**Decision.** One ledger runs formats 2 and 3. New rules ask the block's epoch, and new state takes no bytes in format 2. A manifest's `version` is the format in which its network begins.
`amend format 3` switches a running network over, and from then on replicas serve no client of an earlier release.

**Status.** In force.

**Key numbers.** A network of 76339acc was upgraded, put back, upgraded again and switched under load. All 5,075 payments committed, and none took over 0.2 s. The simulator crossed the switch under faults in 88 seeds, with no violation.

## The problem

Once-keys and the two rules for clocks change certified state, so they need a format. A running network must upgrade in service, which means that this program votes beside 76339acc on the same blocks.
Nothing held it to that. There was no fixture of format 2, the test of stored bytes checked only the last format, and the one constant `FORMAT` meant both the format of genesis and the newest.
The switch had been tried only with a [trial format](switching-a-format-on.md), and never under a liar or a power cut.

## How the old rules are kept

| Option | Size | Verdict |
|---|--:|---|
| A frozen copy of format 2, as for format 1 | About 7,000 lines, by estimate. Format 1 takes 6,100 | Each later fix to the hot path would be made twice, and the copy is not really frozen, since it imports live types |
| Upgrade through a pinned release | None | It needs a pause, or two binaries on every machine |
| **A superset, behind gates** | About 300 lines | Chosen. Every hash or rule that changes is kept twice, so it suits only changes that add |

New state is in [one file](../../crates/ledger/src/format_3.rs). It ends each snapshot, and is one more digest under the header. In format 2 both take no bytes at all, not even the tag of an option.

`Books` had ten lists that were indexed by a cooperative's slot, and three places that had to grow them all. They are now one `CooperativeState`.
A snapshot still has ten lists, so its encoding is written by hand, in 140 lines. It builds no record until every list's length has been checked, since a record takes more memory than its bytes.
Ids, accounts and standing votes stay where they were, since each has a workspace of its own.

## How a new network begins in format 3

| Option | Verdict |
|---|---|
| Epoch 0 stays in format 2, and `dev` signs the switch at once | A planned network may have no council. Every test would run in format 2 or in epoch 1, and a payroll could not tell a network that never had the old machinery |
| A new field `format` in the manifest and the plan | It needs a new case in two hashes and both verifiers. An old program calls it an unknown field, and the old Python client says that the id is wrong |
| **The existing `version`** | Chosen. It is in both hashes already, and old programs already refuse another by name. Format 2 kept version 1, so no manifest is of version 2 |

No id and no existing vector changed. Of about 1,300 tests that were run at first, about a dozen named a format or assumed one, and were edited. The rest moved to format 3 as they were.

## The fixture

[A script](../../crates/cli/tests/format-2/make.py) ran 76339acc two days early, an hour ahead, and at the right date, and then killed it under load. It has two amendments, reservations in all four states, a return, seven runs of payrolls and an ISO 20022 register, in 1.1 MB.
[One test](../../crates/replica/tests/shard/replays.rs) executes its 450 blocks again, and restores a snapshot after each. Another opens it, switches it, and checks every balance and key before and after.
Most of its size is one minute of empty blocks, for which a corrected payroll waited.

## Earlier releases

We expected that an old program simply could not follow format 3. That was wrong: the trial had been built so that old gateways go on paying, and they did.
One would have misread a cooperative's leaf once it had a once-key, and called a period final by rules that no longer hold.

| Option | Verdict |
|---|---|
| Make the amendment unreadable to old programs | An old replica would then hang, where today it stops and says why |
| Drop wires 7 and 8 altogether in format 3 | The same for a replica that was down at the switch, and an old supervisor could not learn of amendments |
| **Refuse them only to clients** | Chosen. A dialler's key follows its hello, so the listener can tell a replica from a client before it answers. Links that are open at the switch are closed |

That would make a forgotten gateway an outage. So each link remembers its wire, and `amend format` asks every replica whose clients are too old. One liar or one cooperative could block the switch that way, which is why a flag overrides it.

Three more things keep old programs out, and together these end what was left of [W98](../bugs/w98-a-resume-forgot-the-steps-back.md), [W103](../bugs/w103-seen-under-an-overruled-amendment.md), [W119](../bugs/w119-an-old-command-in-the-folder.md) and [H65](../bugs/h65-a-resume-under-a-used-number.md).

- A proposal names its format. Old programs refuse the field, and `sign` refuses a proposal without it.
- A rebuilt file names the format of its last block. It had named that of its snapshot, and only 1 or 2, so an old `amend resume` would have taken a backup of format 3.
- Gateways and commands mark their folders once format 3 is in force, and not before, so that every machine can go back until the switch.

CI has no old binary. Its tests send the old releases' hello, and run today's gateway as one that speaks no wire after 8. The script below runs the real programs of 76339acc. Those of 0.2.0 were not run.

## The trial format stays

The real switch could take its place only if a test build could play 76339acc, payrolls and council included. So the trial is now format 4, with no state of its own, and still tests the runbook on eight machines.

## What went wrong

The conversion first turned format 3's state on whatever it converted to. A shard that resumes from a backup of format 1 also converts, to format 2, and its snapshots were then unreadable.
An existing test of format 1 found that, after the fault had been on the main branch for half an hour. Each block now asserts that its state is of its epoch's format.

## Measured

[A script](../scripts/upgrades/format-3-in-service.py) runs two shards of 76339acc under its own supervisor, with three gateways and six senders that use its Python client. The new program was a test build.

| Phase | Payments, all committed | The longest call |
|---|--:|--:|
| The old release | 519 | 170 ms |
| Two new gateways on old replicas | 426 | 149 ms |
| Replicas restarted in turn with the new release | 669 | 125 ms |
| Put back | 808 | 155 ms |
| Upgraded again | 1,142 | 140 ms |
| The switch | 303 | 104 ms |
| Format 3, with one replica killed | 1,208 | 96 ms |

Balances, the feed and a final figure were right afterwards, a sample of keys repeated their outcomes, and the old verifier took the new receipts.

Two later runs had the booked date too, and the second the new payroll. They committed all 4,627 and 4,346 payments, within 370 and 401 ms, on a busier machine. A further one set a limit on once-keys in the same amendment, which the old Python client cannot parse.
It then returned `Unknown` for all 1,150 later payments, though they committed, and the old supervisor could not start a killed replica. The proposal's text and the changelog now say to upgrade both first.

`tallyport-lab sim --amendments --switch --reservations` begins in format 2, and switches just before a fault where it can. Seeds 100 to 111 and 200 to 239 passed before the booked date. With it, 400 to 423 passed, and 300 to 311 with `--gateways --returns`.
Every one of those 88 switched with batches in flight, 30 together with a change of seat, and only 5 lost power between the two formats.
