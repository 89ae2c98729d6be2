# T50. Distant requests lapsed while a cooperative's key was replaced twice

**This is open.** A lapse moves no money. The simulator found it in one seed of [a sweep](runs/seeds-with-spaced-seats.md): 2033055, with `--amendments --ground distant`.

**How it showed.** Requests that were sent from 5.4 s on lapsed at 9.9 s, while every shard made blocks. No seat had changed yet. The council's new key for cooperative 1 was in force at 6.0 s, and the cooperative had submitted another at 5.8 s.

**Cause.** Not confirmed, and no fix was tried. The guess is that each frame was signed with a key that was retired before a block could take it.

**Test.** `no_distant_request_lapses_while_a_cooperatives_key_is_replaced_twice` is marked.
