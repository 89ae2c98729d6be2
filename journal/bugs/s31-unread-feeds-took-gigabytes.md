# S31: a read token could make the paying gateway take gigabytes

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** 8,000 feeds that nobody read took a gateway from 120 MB to over 5 GB, where readers are to have 256 MiB. As many CSV statements took 4 GB.

**Cause.** A token's backlog counted only what had been handed to a connection. Each feed held up to 1,000 further events, and each CSV file up to 8,192 entries while it was measured.

**Fix.** Entries are charged before they are read, at 2 KiB each.

- A feed gets a whole batch while half of the room is free, and otherwise eight entries. It never waits, so readers that do not read cannot stop one that does.
- A step of a CSV file waits in a queue for its room. A file that has not begun gets a 429 after 15 s. Small steps would not do here, since a quiet account's step passes over any number of others' entries.
- A camt.053 is charged for its tree before that is built.

**Numbers.** With 8,000 unread feeds the gateway grew by 4,945 MB before, and was still growing. It now grows by 906 MB and stays there. Most of that is the connections themselves, which took 641 MB in the report's control. With as many CSV files it grows by 566 MB, and most get a 429. These are single runs on a busy machine, and the second is of a debug build.

**Cost.** At most eight steps of long CSV files are read at once for one token. For one reader of 50,000 entries, in debug builds that took turns on a busy machine, a feed took 0.72, 0.79 and 0.77 s before, and 0.68, 0.59 and 0.55 s after.
A CSV file took 0.58, 0.62 and 0.70 s before, and 0.79, 0.79 and 0.77 s after. That was not traced: the file has only 14 steps, and the later build had other changes too.

**Test.** `clients/python/tests/test_slow_readers.py`, for feeds and CSV. The charge of XML has no test: four statements at a time were its bound already.

**What the fix broke.** Eight downloads at once could take all of the room, so an occasional page of JSON got a 429. They now leave a quarter, which `downloads_leave_room_for_a_page` shows.
