# A plain build makes only the command, without debug information

**Topic.** The code.

**Decision.** `default-members` is the command, and no profile has debug information. There is still one release profile, with thin link-time optimization (LTO), for users, packages and measurements alike.
The replica's async code is compiled once, and the client no longer depends on the ledger. `./test.sh --quick` is for merges.

**Status.** In force.

**Key numbers.** A first `cargo build --release` fell from 54 to 27 CPU-minutes, from 190 to 120 s on 32 cores, and from 294 to 59 MB. Rebuilding every test after an edit to the ledger takes 0.72 of the CPU and 0.85 of the time.
**The aim was half, so the edit missed it, and so did the wall time of the build.**

## The problem

Everyone waits for builds and merges. A review of `76339acc` had a first release build at 65 CPU-minutes, and found that 68 of the last 279 commits had changed the journal's index, and 47 the README.

## Before and after

A quiet virtual AMD EPYC of 32 cores ran both versions in turn, three times each. CPU is user and system time together. "After" is `a69f3ac4` with the dev profile of today, and has part of format 3, so it is more code.

| | `76339acc` | After |
|---|---|---|
| `cargo build --release` in an empty folder: CPU-minutes | 53.8, 52.2, 54.0 | 25.9, 27.2, 28.2 |
| Its seconds | 190, 182, 193 | 115, 120, 122 |
| The binary, and the build folder, MB | 294 and 2,590 | 59 and 1,067 |
| One constant in `ledger/src/commit/home.rs` is changed, and `cargo test --workspace --no-run --test ledger` builds again: seconds | 4.9, 4.1, 4.0 | 3.9, 4.3, 4.4 |
| The same edit, until every test is built again: seconds | 20.8, 17.0, 17.4 | 13.2, 14.8, 15.3 |
| Its CPU-seconds | 156, 128, 125 | 81, 92, 95 |
| A first build of every test, once, and both at the same time: CPU-minutes, and MB | 59 and 10,347 | 53 and 5,089 |

That edit is the cheapest kind, since incremental compilation keeps nearly everything. One that changes a type was not timed. Nor were `./test.sh` and its `--quick`.

## What each change gains

Each row adds to the one above. They are single builds, run several at a time, which makes each 5 to 15% dearer than alone. The last two rows are of a later commit, on another host.

| | CPU-minutes | Binary, MB |
|---|--:|--:|
| `76339acc` | 62.1 | 294 |
| Only the command, without the lab and its second LTO | 40.6 | 294 |
| No debug information | 35.2 | 63 |
| The replica and the runtime compiled once, and the new features | 29.9 | 61 |
| **One unit of code for each dependency** | 28.5 | 58 |

- **An `async fn` is compiled in every crate that awaits it,** generic or not. `nm` on the object files showed the replica's loop, upgrade and history again in the command, the lab and four test programs.
  `serve` now hides the links behind `Post` and returns one boxed future. The command also had a copy of tokio's `block_on` for each of its subcommands. The client's statements are still compiled in each of their users.
- **The client imported the ledger only to restore an auditor's snapshot,** so an edit to the ledger rebuilt the gateway, our slowest library. The crate `audit` now joins the two.
- **The tests' line tables** took 10% of their first build's CPU, and 4 GB of its 5.8 without incremental compilation.
- **The program's speed was not measured again.** Of these changes only the dependencies' single unit alters the optimizer's work.

## What did not pay

| Option | Result | Why not |
|---|---|---|
| No LTO in `release`, and a second profile for packages and measurements | 33.2 CPU-minutes against 35.2, and 26.5 against 28.5 | Users of `cargo install` would run a slower program than the one that we measure |
| That, with `opt-level = 2` | 32.7 against 33.2 | Within the noise |
| Four units of code for our own crates | 26.1 against 28.5, but 251 s against 224 | The wait grows |
| Dropping `commonware-runtime` | It and what it brings are about 4% of the tests' build, and none of a plain build | It is the simulator's scheduler, so every seed that a test keeps would be another run |
| commonware's BLS and P-256 | A few CPU-seconds, and BLS's C code | P-256 is no feature, and BLS comes with `std` |
| Fewer test programs | The lab's small ones take under 8 CPU-seconds each | The cost is the tests' own code, and nextest's sets go by the programs' names |
| Unified features, by `cargo-hakari` | Not tried | `--workspace --test NAME` builds as little already. Cargo's own setting is not stable in 1.95 |

The two versions of `zstd` were thin wrappers of one C library, and cost about a second. There is now one.

## The full run

`./test.sh` builds less, has no clients of 0.1.0 to generate, runs the examples of the documentation beside the simulated tests, and lints at the lowest priority.
The real networks still wait for the simulated tests, and those that flood or starve still run alone. Overlapping them would save the most, but would change the load under which they must pass.

## Files that everyone changed

The known issues have [a page](../../README.md#known-issues). Each entry of the journal has its own topic and status, from which a script makes [the index](../README.md).
No test requires that index to be current, since every change would then have to make it again, and would conflict as before.

## Wrong guesses

- **That LTO was the cost.** Its last step is half of the build, but without it rustc optimizes each crate's units together a second time, and the work only moves.
- **That a lower `opt-level` would help cold crates.** At level 1 `object_store` took 46 CPU-seconds, and at level 3 it took 53.
- **That dependencies were the cost.** Without LTO our own crates are 1,050 of the compiler's 1,830 CPU-seconds.
