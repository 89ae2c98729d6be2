# Upgrades of real networks

An independent test, by a language model, of the release build of d4e32381. It found no bug. The scripts are in [scripts/upgrades](../scripts/upgrades).

Each network had two shards on seven supervisors, and four gateways. The old release's own Python client paid about 25 times a second through the upgrade.

| Script | Runs that passed |
|---|---|
| `from-format-1.sh` | One as it is, and one with `REBUILD=1`. Two more, one with `PAUSE=130`, held until a mistake in the script ended them before the rebuild. |
| `from-0.2.0.sh` | One as it is, and one with `PAUSE=130 REBUILD=1`. |
| `package.sh` | One from 0.2.0's program, and one from d4e32381's. Both packages had today's units. |

Every key kept its outcome. Statements, balances, webhooks and exports had just what the callers were told. A payroll that was killed before the upgrade was finished after it, and a declined one stayed declined. Old receipts verified, old backups of folders restored, and an old store seeded a machine.

As a control, the unnamed payrolls were run again under other names, against the changelog's step. The script reported the double payments.

Root's commands of 0.2.0 locked the services out (H41). The changelog's `chown -R` put that right, and d4e32381's needed none.

With `REBUILD=1` the script's receiver prints a `TypeError` for a message that is no batch, probably `entry.undone` or `notice.undone`. So webhooks after a resume were not checked.

## Not tried

- The units under systemd. Their command lines ran by hand, as their users, without the units' restrictions.
- S3 stores, prunes, an interrupted `upgrade`, cut links during an upgrade, and `scripts/optimize`.
- A rebuild from a backup that is wholly of format 1.
