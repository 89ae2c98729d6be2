# Release 0.3.0: installing it, and its size

**Finding.** The package and a build from a git URL both run the quick start. **The product has grown by 15%,** where it was to shrink outside its new features.

**Status.** A record, of `4e2a3f90`.

- `scripts/package` built the optimized package of 23 MB, and `dpkg -i` installed it. `cargo install --locked --git` built the same commit from a `file:` URL in 27 CPU-minutes.
- With each, in an empty folder, `dev` started and the README's twelve commands printed what it shows. `transfer` also names its id on standard error.
- The packaged manual has 419 links to files, and none is broken.
- The full tests took 1,981 s on 32 busy cores, with their tools already installed. Those of 0.2.0 took 1,953 s on a quiet machine. [A first build](../decisions/a-first-build.md) has the other times.

| | 0.2.0 | 0.3.0 |
|---|--:|--:|
| Lines under `crates/*/src`, without the lab | 106,828 | 123,250 |
| Words in `docs/` | 67,091 | About 40,200 |
| Words in the README | 3,141 | About 1,300 |

We did not attribute the new lines exactly. The largest new files are for moves, once-keys, caps and the links' loop, and only the first and third are among the features that were allowed to add code.
