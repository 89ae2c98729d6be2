# Builds skip link-time optimization, and nextest runs real networks side by side

**Topic.** The code.

**Decision.** Only the `dist` profile has link-time optimization. cargo-nextest runs the Rust tests in [four sets](../../.config/nextest.toml), and the three longest model checks are `./test.sh --long`.

**Status.** In force, but for [the profiles](the-build.md). In force for the tests. [The profiles have changed](the-build.md): `dist` is gone.

**Key numbers.** On 32 cores a release build takes 2.5 minutes, and `./test.sh` from a fresh clone 14.0, with nextest and Garage already built. They took 15 on a busy machine, and 35.

## Where the time went

| Cause | Cost | Change | After |
|---|---|---|---|
| One unit of code for each crate, and a last link on one core | Most of the release build | Only in `dist` | 145 to 167 s, in four clean builds |
| At most two networks at once, by a lock in the tests' process | 1,950 s of end-to-end tests, in pairs | A process for each test, and two of the machine's cores for each network | 274 s for all 447 tests with real processes |
| Three model checks, each on one thread | 143, 205 and 643 s | `--long` | 66 s for the other 1,197 tests that need no real time |
| Lints before the build, in one build folder | About 3 minutes in a row | Beside it, in a folder of their own | Hidden |
| `cargo build --bins` after the tests' build | Other features, so the workspace and much of its dependencies again | Dropped. The tests' build makes those binaries | None |
| Bash cutting strings, in the check that planted bugs still apply | 42 s | One substitution, on bytes | 3 s |
| Three simulated overloads among the tests that have the machine alone | 74 s in a row | With the other simulations | Hidden |

No test's limit, seed or workload changed. The tests that flood or starve processes, and the console's, still run one at a time, and are now about half of the whole.
The TCP tests took their ports from a counter in their process, so they now claim each with a UDP socket.

## Wrong guesses

- **That Parquet and the command line held the lab up.** With one unit of code Parquet took 106 s. In 16 it takes under 12, beside other crates. The longest chain is `aws-lc-sys`, commonware, the replica and the lab,
  so a crate for the folder's code, or Parquet behind a feature, would save nothing. We did neither.
- **That the protocol's 151 dependencies could go.** They come with commonware's cryptography, which the engine needs in any case, and whose batches of signatures are the reason for using it. It has lost only `csv`.
