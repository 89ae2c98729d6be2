# Payrolls on once-keys

**Topic.** Commands and operations.

**Status.** In force. It replaces [the record](payroll-from-a-file.md), [derived ids and claims](a-payroll-without-a-record.md), [eras](ids-bound-to-an-era.md) and [the name alone](a-payroll-is-known-by-its-name.md).

## The problem

Payrolls paid twice in new ways after each of three repairs, and at `76339acc` N8, W124 and W125 still did, on the release binaries. The command had 3,050 lines without its tests. Most of them imitated one operation that the ledger lacked,
"insert if absent", with chains of derived ids, claims on minutes, fences, notes, a roll and a search of the entries. The rest inferred whose payroll a file was from its payers and payees.
Stripe, TigerBeetle and Formance each keep the caller's key, and a NACHA file states its company, its identifier and its totals. None infers identity from likeness.

## The design

The caller states the employer, the name, the date and the total. The name's hash has the employer and the text. The date only sets how long the keys are kept. Each transfer has a once-key whose line is the hash of its payees, amounts,
reference and repeat number, and whose tag adds its payers. A run lists the name, takes line 0 over with a withdrawal, lists again, and sends the unpaid lines under that opening.

A plain key for each line was held against the past bugs first, and each failure added a part.

| Bugs | What a plain key got wrong | What that added |
|---|---|---|
| W1, W2, W4, W21, W38, W50 | Nothing, since neither a line's place nor any clock is in its key | |
| W19, W27, W40 | Freeing a key on an abort forgot declines, and keeping it barred retries | `after` |
| W3, W20, W28, W39, W81, W124 | Two files could each pay their own version of a line, and a delayed request could pay after a reported decline | The opening, `under` and the list |
| N8, W82, W83, U11, U23 | A scope that is inferred from the payers moves with them | `--employer` |
| W32, W43 | A successor forgot the keys | It inherits them |

Two more attacks changed the run. A new date on a half-swept name paid short, so a name takes one date. A line could start between a correction's list and its opening, so the run lists twice and counts undecided lines as paid.
An exhaustive model of three runs of three rival files, with any delay, abort or sweep, had 3.3 million states and no violation. It broke without any one of `under`, the second list, the undecided lines and the floor.

## What building it changed

| Choice | Why | What lost |
|---|---|---|
| A run never goes on under another's opening before one of its own has succeeded | If its own is void, its list may have been a liar's old block. Requests from before the run could then pay a line that it reports as aborted | Adopting any opening with the same tag saves one block |
| A decline is looked for in all of a key's earlier holders, by their `after` | A retry that expired, or another payer's decline, replaces the record. So does the payment of an equal line, which seed 103539 found. The next plain run would pay what had been reported as declined | Going by the record alone saves one lookup for each earlier attempt at an unpaid line |
| A run that is refused after its opening gives the name back to the earlier tag | Otherwise exit code 2 would make the original need `--correction` | |
| The keys are a function of the file alone | Two runs under one opening must agree on them. So if the second of two equal lines was paid and the first declined, a correction cannot drop one | Choosing keys by what is paid lets two runs with lists of different ages pay different keys |
| Equal payments swap keys to match their payers | Otherwise a correction of one payer could debit the other twice | |
| A run is refused over 7 days before its date | `--date` is no schedule. The bound also tells a successor that has no keys which dates its predecessor could have paid | Allowing the ledger's 400 days would have let a successor pay again what had been paid early |
| A successor of a network that switched takes a new name only if its date is 7 days after that switch | It has neither keys nor statements of what format 2 paid. An independent review, by a language model, found by reading that a first rule, the day of the switch, would pay that day's payrolls again | |
| `--expect-unpaid` must be exact only when a file takes the name over, and is an upper bound afterwards | The same correction must be able to run again after it has paid a part | |
| The check for earlier releases comes before the opening, and ends with entries 30 days after the switch | The switch is certified, so the opening need not prove it, and a refusal leaves the name unused. Its cost is fixed, so it needs no last day | Stopping it after 400 days |
| `payroll` is a command of its own, with no `--receipt` | Every old command line needed new flags anyway. One file of receipts has W57's fault too | |

**Earlier releases.** The first block of format 3 aborts undecided transfers with era-bound ids, and later blocks neither admit such an id nor hold money for one. An abort in place of no decision was planned first.
But the old ISO 20022 register's pages are withdrawals with such ids, and an aborted page would still count for a gateway that had not heard of the switch.

## What is left

- Two names are two debts. `--expect-unpaid` catches a line that was paid elsewhere only if the figure comes from the books.
- An earlier release's payroll is looked for in the statements of the employer and the file's payers. One that only other accounts paid is not found, and nor is one with a `--key` unless `--was` gives it.
- A gateway or the console still calls the key of a payroll that only 0.2.0 has run "never decided", which is true of single requests. The command's `lookup` does not.
- A finished payroll cannot be reported after its 90 days. The statements have it.

## Figures

The command has 1,520 lines without its tests, where it had 3,050 (`wc -l crates/cli/src/bin/tallyport/payroll/*.rs`). Speed was not measured.

The random test runs the command's own code against real ledgers. It kept its faults and its checks, and gained lists whose pages are of different blocks, rival files, keys that are dropped during the story,
and the check that what is paid fits one file. Seeds 0 to 999 passed at the first try. Of seeds 100000 to 104999 one failed, as the table above says, and all passed after that fix. So did seeds 200000 to 204999, on `9c4e9346`.

Each of these faults was put into the command, and the tests were run with 300 seeds.

| Fault | Random tests that failed, of 8 |
|---|--:|
| Lines do not name the opening | 5 |
| No second list | 4 |
| An undecided line counts as unpaid | 4 |
| A run goes on under an earlier opening of its plan | 5 |
| Only a key's latest holder can be a decline | 1 |
| Equal payments are not matched to their payers | 0 |

The last moves no payee's money, and its own test missed it too, since it tried only one payer of the paid line. That test now tries every order of three payers, and fails with that fault.

## Every past bug, and its test

`unit` is `payroll/tests/`, where real ledgers run in simulated time. The other modules are of `end_to_end`.

| Bug | Test |
|---|---|
| W1, a rerun after an outage | unit `outages::a_payroll_that_is_run_again_on_the_first_block…`, and the outside check's `rerun_across_a_minute` |
| W2, sorted lines | `reruns::a_payroll_whose_lines_were_sorted…`, `corrections::a_file_that_is_sorted…` |
| W3, an edit while in doubt | `reruns::a_line_that_is_added…`, `payrolls::an_edit_or_a_change_of_flags…`, unit `outages::a_co_payers_line…` |
| W4 and W38, copies | `reruns::a_copy_of_a_payroll…`, `payrolls::neither_a_copy_nor_an_edit…`, unit `of_two_files_that_are_begun_at_once…`, the lab's `liars_with_an_old_block…` |
| W18, carriage returns and pruning | `reruns::each_line_of_a_file_with_carriage_returns…`, `after_pruning::a_new_payroll_is_paid` |
| W19, inherited aborts | unit `outages::the_next_run_finishes…` and `so_it_does_if_the_payee_was_frozen…` |
| W20, lines called unpaid | `payrolls::a_line_that_the_ledger_shows_paid…` and `a_line_is_not_called_aborted…`, unit `declines::a_decline_is_not_reported…` and the two after it |
| W21, dates that step back | unit `outages::an_attempt_that_was_kept_back…`, `payrolls::a_date_that_steps_back…` |
| W27, declines on another machine | `corrections::weeks_later…`, `payrolls::a_decline_on_one_machine…`, unit `declines::neither_a_retry…` |
| W28 and U2, advice that paid again | `corrections::a_run_that_pays_only_the_new_lines…`, unit `a_name_goes_on_only…` |
| W32 and W43, successors | `openings::a_successor_without_the_earlier_keys…`, `archive::closing` |
| W39, paid short | `corrections::next_weeks_file…`, unit `another_file_under_a_used_name…` |
| W40, a new end-to-end id | `corrections::a_new_end_to_end_id…` |
| W41, W42, W99 and L6, the file's reading | `payrolls::a_foreign_currency…`, `spreadsheets`, `bad_input::a_file_with_a_quote…`, and the reader's own tests |
| W50, a resume | `payrolls::a_payroll_that_a_resume_has_undone…` |
| W56 and W104, lookups | `earlier_payrolls::no_lookup_denies…` and `a_payroll_of_format_2…`, `gateway::credits::no_lookup_of_a_paid_payrolls_id…` |
| W57, stale receipts | `payrolls::each_run_has_a_new_folder…`, `corrections::a_rehearsals_receipts…` |
| W58, `paid_now` | `payrolls::what_was_paid_behind…` and `two_machines…` |
| W81 and W82, whose payment it is | unit `a_paid_line_is_not_paid_again_with_another_payer…` and `another_employers_equal_payment…` |
| W83 and N8, payers that move | `corrections::payers_that_move…`, unit `no_payee_is_paid_twice_whoever_pays` |
| W90, a quiet cooperative | `after_pruning::a_quiet_cooperative…` |
| W101, a single transfer's key | None, since a payroll takes no key |
| W124, a second correction | `corrections::a_second_correction…`, and the unit test of that name |
| W125, another name's line | `corrections::a_file_that_two_payrolls…` |
| W128 and N23, files that owe another sum | `corrections::a_file_that_was_cut…` and `a_payroll_needs_its_employer…` |
| U11 and U23, a shared name | `corrections::employers_can_share_a_name…`, unit `a_corrected_file_and_another_employers…` |
| U22, no counts | `payrolls::a_run_that_reaches_no_shard…` |
| T38 and T52, timeouts and tries | `timeouts::no_command_outlasts…`, and the three payrolls of `gateway::lapses` |
| H51, a paused payroll | Its test is of the folder's lock, and is unchanged |
| Payrolls of formats 1 and 2 | `earlier_payrolls`, and the ledger's `converting::nothing_is_paid_under_an_id…` |
