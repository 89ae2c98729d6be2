# S3: every user of the machine could read the ledger from `DIR/archive`

**Status.** Fixed.

**How it showed.** Under the usual umask, `dev` left all history and every snapshot readable by all. A user with no key exported every entry.

**Cause.** Each place that made a file chose its own mode, and the object store's library takes none. A payroll's `--receipts`, a store that was
named with `--archive`, and the lab's lists of balances had the same fault.

**Fix.** Both binaries [narrow their umask](../../crates/cli/src/private.rs) before they do anything, and replicas inherit it. So a new kind of
file is private without anyone thinking of it. The exceptions are named: `deploy plan` and `deploy assemble` keep the caller's umask, and a part and
the manifest of `dev` are given their modes. Making `DIR/archive` with mode 0700 would have mended only the default store.

**Tests.** `privacy::all_that_has_balances_or_entries_is_private_whatever_the_umask` runs a network, a transfer, a payroll and an export under umask 0, and
looks at every file and folder. `privacy::what_parties_send_each_other_is_public` is its control.

**Cost.** A folder store that several users share now needs a default ACL, and a group is not enough. A network's folder that a command creates is closed to other users,
so its manifest must be copied out for them. Files that are there already keep their modes.
