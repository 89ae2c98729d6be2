# The fault model's limits, the signing rule, and the tests that format 3 changed

This was an independent test, by a language model that had written none of the code. It used test builds on four shared cores, and the release build of `76339acc`, which still calls itself 0.2.0, and is called that below. The release itself was not tried.

## The limits

The question was whether any [limit](../../SECURITY.md#limits-of-the-fault-model) can happen with two faults in a shard. No loss or wrong answer can, but four lines claimed too much, and were corrected.

| Limit | Verdict | How it was checked |
|---|---|---|
| L10 | It takes three faults, and not five. The other two signers need only be cut off, and delays are no fault. Two old disks are not enough, since two more replicas that missed the block make only four. | By reading |
| W109 | It holds, since it needs a fork first. | By reading |
| L36 | It holds. A forgotten vote is at worst a lie. | By reading |
| H72 | The replica's disk is whole, so the definition of a fault did not cover it. Beside two that are down it stops the shard, and three at once stop it with no other fault. The definition now counts it. | By reading |
| H74 | It holds only because a key that has just left its seat counts as a fault. A resume ends the halt, but **can undo a confirmed commit** (L56), which was [not known](../bugs/h74-misled-before-the-next-term.md). | Two new tests in the shard's `seats::`. They rebuild from the stores and start five replicas under fresh keys, in simulated time and without the commands |
| H82 | It holds. Five mixes of up to two fast clocks and two replicas down paid. Two of each had no outcome, and three fast clocks aborted the transfer as expired. | `two_fast_clocks_or_replicas_that_are_down_do_not_keep_a_shard_from_stepping_back` keeps the five |
| H8 | It holds. No id is forgotten before its date has come, so a cooperative's clock alone cannot cause it, and two replicas cannot move the date. | By reading |
| N17 | A cut between two shards causes it with no faulty replica. It completes after a resume too, but never if the payee's shard is lost for good. | By reading |

## The signing rule

| Case | Result |
|---|---|
| 0.2.0 signs, in format 3 | **It broke the rule** ([L55](../decisions/one-signature-a-round.md#what-an-independent-test-found)). On 14 processes, four members signed an amendment and then a give-up of its round without shard 1, and `submit` said "Given up". With the fix it says that a signature is false |
| 0.2.0 signs, in format 2 | L27 remains, and the shards' old defences are gone. No rule of format 2 can end it, so SECURITY.md says so |
| The switch itself | Nothing was found by reading. A fence ends with its epoch, so no list of format 2 reaches format 3 |
| No council | Nothing was found by reading. Two sets of five replicas of a shard share three, and each keeps the same record beside its key |
| A resume of one shard | Nothing was found by reading. The resumed shard's own header proves no amendment |
| The model | Its rules for signing, joining fences, opening a round and following a shard are the code's. It has no halted shard, no resume, no older program, and only one shard that can be left out |
| The last resort | It works: `a_split_council_resumes_every_shard_and_the_healthy_one_loses_no_commit` stops the healthy shard while it pays. But it needs a lost shard that can be rebuilt, which the manual had not said (H91) |

**L57: a stop in order left the open segment on the disks alone.** The test of the last resort failed once in 23 runs, with a segment missing, and its data was not kept. Two causes were then shown by hand, each with a backup whose first snapshot is inside the open segment, as in a new store.
A replica that was told to stop uploaded only the segments that had ended, so a resume would have kept those payments and lost their outcomes and entries. It now copies the open one too, and `replacements::it_also_leaves_it_the_open_segment` failed before that.
The other cause is a shard that is killed before its last segment has ended. The runbook promises nothing for that, so the test now lets the shard be idle for 10 s more before it is lost.

A wrong guess: the first try at L55 ran 0.2.0 in the folder that had submitted the switch, whose mark of format 3 kept it out. A member's own folder has no such mark.

## Changed tests

The changes since `76339acc` to tests, checkers and planted bugs were read, and a script listed each removed assertion that is nowhere else.

| Change | Verdict |
|---|---|
| H88: the outside check starts a replica once more | It does so once, and only after "the disk is full", as a supervisor would. A self-test holds it to that |
| The record's rule for the console | It excuses a healthy picture only if the books have two heights of those 15 s, and a new damage shows that it still fails |
| Three planted bugs name other tests | Each new test is aimed at its bug, and the old ones are kept. Each bug was planted again, and its test failed |
| H47, W109, H77, H24, N26, W106, W115, T24 and H63 | Each lost its mark, or kept it for what is left, with the same demand or a stricter one |
| `giving_up.rs`, `following.rs`, `way_back.rs` and the runbook's model | They leave out only what the signing rule forbids, or make members lose their records in order to keep the old case |
| Lapses, the fence's gossip, and the clients of 0.1.0 | They went with their code |
| `a_stalled_shard_gets_no_second_new_seat` | It no longer expects words of a wait that was deleted. It still demands that the epoch stays |
| ISO 20022 | Every test in [its table](../decisions/iso-20022-on-once-keys.md#every-earlier-bug-and-its-test) exists, and no test was deleted. In format 3, W110's first test expects a rejection where it expected a payment, which the changelog has |
| Payrolls | Every test in [their table](../decisions/payrolls-on-once-keys.md#every-past-bug-and-its-test) exists, and the table has every bug of the command. The deleted tests were of the record, eras, `--key` and `--receipt`, or were renamed. W101 has none, and cannot recur. The random test kept each of its checks |
| W125 | Its test gives `--expect-unpaid` the figure of the books. A clerk who copies the figure from the refusal pays the line again, as that entry admits |
| U23 | Its random tests went, since the simulated machines no longer have keys. One test on real processes has `--as` in their place |
| The ledger's `mayhem` | Half of its seeds now run in each format, and there are no more of them |
| P99 of the outside check | It extends a deadline only by gaps of over 10 s between a cooperative's entries, which is the steady clock's rule |
| Its judge took either reason in the receipt of an `unsigned` transfer | **That would have let W115 return.** A network that began in format 3 must now have `not_signed` |
| Tests of clocks that moved to format 2 | Most need a key that is held, which format 3 never does, and `booked.rs` has format 3's periods. The repeat of a key that paid while every clock was ahead now runs in both |
| Undated keys | Each test that expected a refusal now has a key with a malformed time |
| Python's `test_an_earlier_keys_answer_is_not_taken_for_this_keys` | **Two cases had stopped testing anything.** The transport now drops an answer with another call's mark, so they never reached the check of the id. They now replay it without the mark |

N26, W106 and W115 are fixed only in format 3, and no marked test shows them in format 2.

**The missed double payment was the damage's fault.** `damage.py` repeated cooperative 1's first entry, and looked only for the words "applies once". If a command had made that entry, the checker said "pays nobody twice" instead, as a record of 17,530 entries showed for two of its six cooperatives.
On that record every leg of one payment of each of six kinds was repeated, with balances to match, and the checker named each as paid twice. The damage now does that to a transfer. Reading also showed that payments from before the load were not checked for repeats, and now they are.

**The shard's cap on once-keys** has a test, in which a hundred cooperatives share one table in memory.
