# T25: at 50,000 a second among colluders and restarts, some transfers take over 10 s

**Status.** Open. The cause is not known, and no fix has been tried.

**How it showed.** Both of [two runs at full size](runs/what-the-fixes-cost.md) broke the 10 s, for six and five of about a million transfers, with waits of 11.1 and 10.6 s. They failed 10.9 and 4.5%, most as `overloaded`.
There was no other violation. One run of `d58d38e` had no failure, and a longest wait of 4.1 s, so later fixes may have brought this.

    scripts/measure restarts --seed 9871 --seconds 20 --within 90 --faults colluders-and-restarts

**Test.** `runs::a_full_load_among_colluders_and_restarts_keeps_the_ten_seconds` plays both seeds. It is ignored unless asked for, since it needs a whole machine, and has not itself been run.
