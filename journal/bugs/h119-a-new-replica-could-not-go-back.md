# H119. A new replica could not go back to release 0.2.0

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A replica was made while format 2 was in force. With 0.2.0 installed again, it ended at each start with "unknown field `bench_ms`".

**Cause.** A new `replica.toml` had every default written out, and 0.2.0 refuses a setting that it does not know.

**Fix.** That setting, which only tests change, is read but no longer written. A file that already has the line keeps it, so delete the line before you go back.

**Cost.** None.

**Test.** `a_new_replica_has_only_the_settings_of_release_0_2_0` also catches the next new setting.

**What the first fix broke.** It never wrote `bench_ms`, whatever its value. The lab's attacks set it to 0 through that file, so their liars were benched, and `attack_18_block_time_stays_near_the_clock_and_never_goes_back` waited in vain for a lie in most runs. We first suspected the new catching up, but the liars were level and voting. Only the default is now left out.
