# Five bugs that a review of frames found, and the tests that frames loosened

**Topic.** Testing and measuring.

**Status.** Record.

Frames, lapses, the client's core and the pacemaker replaced much code, and many tests with it. A reader who wrote none of it compared the tests with those of `bb36da81`,
and then looked for wrong answers in the new code. The reader found no double payment, false lapse or debit without consent.

## The bugs

None loses money. Each has a test that failed before its fix. The first three were shown on a leader's queues and real ledgers, and their cost in a running shard was not measured.

| Bug | Effect | Fix | Test |
|---|---|---|---|
| A replica joined copies of a frame without weighing the result | A cooperative signs 3,000 legs, and sends three copies that each leave out 2,000. The leader's first plan is then invalid. Each copy is truly signed, so checking a suspect's frames on arrival does not stop a repeat | Joining stops at a frame's limit | `copies_of_a_frame_never_add_up…` |
| Copies were known by the first 16 bytes of the signature | A signer chooses those. Two different frames were joined into a false one, with the same effect | They are known by the whole signature | `frames_whose_signatures_begin_alike…` |
| A peer's copies could make a queue count as overloaded | Forgeries that are dated ahead are never picked, and so never checked. With those, one liar had any cooperative served newest first, and reported as held back, by every correct replica | Only clients' frames count | `a_lying_peer_makes_no_queue…` |
| An expired transfer needed room in a stream to be aborted | It had no outcome while the stream stayed full. After an outage, 1,024 expired transfers took a leader's whole window, ahead of any new one | It needs no room, as a withdrawal needed none | `a_transfer_that_has_expired_needs_no_room…`, `what_expired_in_an_outage…` |
| A client asked for a decision only if over two replicas called the id used | With two replicas silent, and four answers against one, a call had no lapse and asked nothing more | It asks any replica that calls the id used | `a_call_that_one_replica_keeps_from_lapsing…` |

## Tests that had become weaker, and are strict again

| Test | What it had lost | Now |
|---|---|---|
| Random payrolls | Their world delivered all that was ever sent, which a shard no longer does | Both tests run again with 70% of a killed run's requests lapsing. All 2,000 seeds hold |
| The simulator's clients | After a client's restart, a request could lapse without end and without a violation | Each such lapse is judged like a first one |
| The fuzzer | It had no seed for groups of decisions, a pong's clock, or an item that is left out | It has all three |
| Requests of a wrong date | The test no longer filled the window, or looked at it | It does both |
| A block's room | Its only unit test went with the pacemaker's starvation switch | `blocks_shrink_while_they_are_slow_to_execute…` |
| Liars that show their blocks late | They never said that they were out of time, so they no longer helped to end a view | A further test has them say so at once. It passes |
| T18's tests | They pass unchanged, but what remains of that bug had no marked test | Blocks of 6 s in place of 4 s give 13.25 s, which is marked as [T26](../bugs/t26-slow-links.md) |
| "Sixty clients", in the client's tests | It ran one client sixty times | It is named for one. The lab's `overload` tests have sixty at once |

Two tests of full disks now set `queue_weight` to 4,000. That leaves their load as it was: the shard decides 240 of 600 payrolls in 60 s, both with that limit and at `bb36da81`.

## What the system lost

- **A gateway may have 65,536 requests outstanding, and home remembers 16,384 ids.** An outage costs none of them its outcome, since traces cover 262,144 more (`all_that_a_full_gateway_had_open…`).
  But home takes only 16,384 [withdrawals ahead of their dates](../bugs/t24-keys-of-a-wrong-date.md). If more are open when the clocks are put back, the rest stay pending until their dates. A client's window used to rule that out.
- **Requests of a wrong date keep a client's window for up to 6 s**, and used to leave it at once. That refuses something only if they fill it.

## What is still less tested

- Sixty clients start together while their home is [paused](reviewing-eased-tests.md), but in no test while its links are down.
- The tests of [H1](../bugs/h1-late-parents.md) and H5 passed with five of the pacemaker's rules broken at once, among them the growth of waits. Its agreement to end a view was left whole. Their faults have [since been scripted](../bugs/h76-gone-while-views-race.md#the-scripts-of-h1-and-h5), which found H76.
- The simulator's clients tag every frame. A quarter of their requests used to have no tags.
- A test that names one seed of the simulator now plays another story, since the draws have changed.

## Wrong guesses

Each of these was suspected, and the code already had the answer.

| Guess | Answer |
|---|---|
| Items that are left out make a segment too long to read | The catalog counts them |
| History loses a frame whose block decides nothing | The books keep it for the next block that does |
| A forgotten or undecided id is called unused | Only a fresh or premature one is |
| A withdrawal that is dated ahead debits a co-payer who has not signed | A withdrawal has expired at every date |
| A leader strips a co-signature to abort a transfer | The frame's signature covers it |
