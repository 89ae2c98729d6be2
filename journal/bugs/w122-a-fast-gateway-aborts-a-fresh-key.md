# W122: a gateway with a fast clock can abort a fresh key

**Status.** Fixed.

**Found** by an independent test, by a language model, of [T38's fix](t38-timeouts-were-overrun.md).

**How it shows.** A gateway whose clock is two minutes fast starts in a stall of 2 s. A fresh key with `wait=0` gets a 202, and is then aborted for good as `expired`. No money moves, and the abort is certified.
With `wait=10`, or with 0.2.0, it gets `clock_wrong`, and pays once the clock is right. That is [the script](../scripts/core/a-fast-gateway-aborts-a-fresh-key.sh).

**Cause.** A gateway that has no pulse yet goes by its own clock, and takes the key as a late one. It then withdraws whatever has expired by either clock. By reading, 0.2.0 does so too in a stall of over 5 s. Now 1 s is enough.

**Fix.** While the date is a guess, a key that seems late is only looked up. The call goes on once the shard has shown its date, or home says that it will never take the id. Otherwise it gets a 503.
Only waiting longer for the first pulse would have mended the short stall alone.

**The same in the command.** A clock that was 16 to 30 s fast passed the check, and made an id that home would not take within the client's 5 s of patience. So the id was withdrawn.
The command now says that the clock is wrong, and sends nothing, if both the clock and the id are over 14 s ahead of a pulse. A key with the right time still pays from that machine.

**Tests.** `a_fast_clock_that_has_yet_to_be_compared_aborts_no_fresh_key` and `a_command_whose_clock_is_too_fast_for_its_id_says_so_and_spends_nothing`. The script now gets `clock_wrong`, and then pays.

**Cost.** In a stall, a late key with a short `wait` gets a 503 after 3 s, where it got a 202. A command whose clock is 14 to 15 s fast is refused, where it paid after 5 s.

**Unchanged.** A request that a gateway has already taken is withdrawn once it has expired by either clock, as SECURITY.md promises.

**Verdict.** [An independent test](../runs/folders-users-and-clocks.md) found no fault in the fix. No fast command or gateway spent a key, and no right clock was blamed after a stall.
