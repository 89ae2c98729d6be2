# T58: a command with a fast clock withdrew an early key

**Status.** Fixed.

**Found by** an independent test, by a language model. It came with the fix of [T42](t42-a-lapse-was-no-outcome.md), and was in no release.

**How it showed.** A command whose clock was 7 s fast was given a key that was 20 s ahead. An idle shard aborted it as `expired`. The command of 0.2.0 paid it after 10 s.

**Cause.** The command held the request back until its own clock said that home would take it. Home did so 7 s later, when the client had already withdrawn it.

**Fix.** If a key is dated ahead, the command takes home's pulse and waits by that date, as a gateway does.

**Test.** `a_command_whose_clock_is_fast_waits_until_home_takes_an_early_key`. The failure was seen with [its script](../scripts/aborts/an-early-key-is-aborted.sh).

**Cost.** One pulse, for such a key only.

Until [W122's fix](w122-a-fast-gateway-aborts-a-fresh-key.md), a clock that was 16 to 30 s fast still had its own new ids aborted, where 0.2.0 let them lapse. To wait for home would take a pulse in every command, and up to 20 s.
The abort's words now name that cause too.
