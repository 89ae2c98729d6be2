# H86: a date that three fast clocks had only supposed went round for ever

**Status.** Fixed.

**Found** by an independent test, by a language model, of [H19's fifth fix](h19-three-fast-clocks.md#the-fifth-fix), which brought it.

**How it showed.** Three replicas with clocks two minutes fast, and one with a right clock, started 10 s before the other three. Nobody lied. With all seven up, the shard's date was 119 s ahead, and a transfer was refused.
Release 0.2.0 committed it, and so did the new code if only the three started first. That is [the script](../scripts/core/a-wrong-date-goes-round.sh).

**Cause.** The three take unheard peers to agree with them, and the fourth repeats their date. Each of the three then hears three peers insist on it, so hearing the others no longer ends it.

**Fix.** For 5 s after a peer's first reading, a replica's own clock is borne out by a peer's word only as far as that peer's clock shows it, as in 0.2.0. That is time enough for the repeated word to be taken back.
To count words so at all times was not built. It would undo the part of [H24](h24-slow-clocks.md) that is fixed, where three right clocks rely on slow replicas to repeat their date.

**Test.** `late_keys::nor_if_a_right_one_starts_with_them` failed before. Beside three fast clocks and random liars, on seeds 5000 to 5299, none of 600 transfers took over 5.25 s with the fix.

**Cost.** None was seen. No message or format has changed. Three fast clocks still move the date if they have a quorum before they have heard enough peers, as they did in 0.2.0.
