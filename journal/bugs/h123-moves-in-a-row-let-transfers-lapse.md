# H123. Moves in a row held transfers back until they lapsed

**Status.** Fixed in format 4.

**Found by** the simulator, when a new network id made another run of seed 32 with `--amendments --moves --reservations --once-keys --ground roomy`.

**How it showed.** The council made three moves within 4.5 s. Transfers that had been sent just before the first were cancelled after their 5 s, although every shard had a quorum and room.

**Cause.** A source rested after a try that failed, and not after a move that succeeded. The next pause could begin in the block in which the last handover ended, so a transfer that named a cooperative of each found no gap.

**Fix.** A source begins no try until a second after it has last awaited a cooperative. That only delays a try, which the model of moves already lets begin at any time.

**Cost.** Up to a second for each further move of a plan, and eight bytes of state.

**Test.** `rests::from_format_4_a_move_holds_nothing_back_until_a_second_after_the_last_handover`, and that seed.
