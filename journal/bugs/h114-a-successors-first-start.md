# H114. A successor's new replica took ten times its steady memory

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** With 2 million inherited once-keys, a replica without a snapshot took 1,540 MB to start, where a restart took 376 MB. With 11.4 million it took up to 10.2 GB, against 1.0 GB.

**Cause.** It held the whole file, a tree of every shard's keys, the text that `digest` wrote out again, and the copy of that which was hashed.

**Fix.** A replica [hashes the file as it reads it](../../crates/protocol/src/inheritance.rs), and keeps only the tables of its own shard's founders. The hash begins with the text's length, so the file is read twice.
Lines are hashed with the ends that an export writes, so the digest is that of release 0.3.0, also for a copy with other line ends. A plan's digest is made line by line too.

A tree that grows by ascending keys has half-empty nodes. Each table's records are therefore collected, and made into a tree at once.

**Cost.** A second pass over the file. The same replica now peaks at 595 MB, in one run on one shard, which is the worst case. Its own keys are still there twice while the genesis is built.
A file whose lines were reordered by hand used to pass, and is now refused like any other edit. A network's own copy is never such a file.

**What is left.** A replica still builds the opening state when its peers are far beyond it. Planning still holds every key, and the file.

**Tests.** `a_shard_holds_only_its_own_keys_and_finds_the_digest_of_all` bounds the reader's memory. It uses the new reader, so it could not be run without the fix. `a_file_comes_back_whole_or_not_at_all` pins the digest.
