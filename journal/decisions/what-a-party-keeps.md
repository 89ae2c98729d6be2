# Restoring, retiming and choosing a store keep what a party has (L21, L22, H29)

**Topic.** Commands and operations.

**Finding.** Three commands worked from less than the party had. **Status.** In force, but `restore` now [copies everything that it does not name](../bugs/l29-restore-drops-a-key.md), and root [becomes the folder's owner](../bugs/h41-root-locks-the-service-out.md).

## `restore` dropped the tokens (L21)

It copied a list of keys and settings, made before gateways had folders. The gateway then made new tokens, and the banking system got 401. It now copies `gateways/`, `console/` and `client/` whole, but for
a gateway's data and address, and names whatever else is at the top of the backup.

Copying everything but a list of data was the other option. For a replica that errs the dangerous way, since a forgotten file could let it vote on an old log, and a store in the folder may be terabytes.
An old `client/` is safe: it is what another machine would know. An old token may have been withdrawn since, so the answer says that.

## A new timing undid the moves (L22)

The plan has the first addresses for good, since its digest is in the network id. `assemble` now starts from the manifest at `--out`, if that has the same id, and changes only its timing. That also keeps the resumes.

Whoever assembles in an empty folder cannot know of a move, so `join` guards too.

| `join` refuses a new timing that | Finding |
|---|---|
| Is back at exactly the plan's seats | The first fix. After two moves, a timing that was assembled over the first one's manifest undid the second, and exited 0. |
| Puts a replica where it has been before | Each party would need a history of the seats, which no existing folder has. |
| **Comes with any other address or site** | Chosen. It needs only the last manifest. Whoever means both, or has missed a join, gives `--accept-moves`. |

A move by itself needs no flag, even a move back.

## The trial used the shell (H29)

`s3://` took its endpoint and keys from `AWS_*`, and only the URL was saved. The service then had neither, and would have asked Amazon, with the machine's role.

| Option | Finding |
|---|---|
| An `EnvironmentFile` in the unit | A second place for the secrets, which `archive verify` and `restore` would not know. |
| Refuse URLs | It breaks a documented command that can be made to work. |
| **Save the variables in `archive.toml`** | Chosen. A session's keys are refused, as they expire. So is a shell without keys, since `sudo` drops them silently. |

Our first plan ended there. But the HTTP library reads `HTTPS_PROXY` and `SSL_CERT_FILE` by itself, so the trial runs in a child with an empty environment. And run as root, the command left settings that
the service's user could not read, so it now runs only as their owner.

It cannot reproduce the unit's sandbox. For a folder elsewhere it prints the `ReadWritePaths` line that is needed. A `replica.toml` that already has a URL works as before, since its operator may have given the unit
the variables, or may mean the machine's role.

## An independent review

A language model that had not written the change restored a folder that 0.1.0 had made, with a gateway's and a console's tokens and a payroll's record. Only the gateway's data and address were left out, and the payroll
did not pay again. The trial of a store passed and failed as the saved file did, with `AWS_ENDPOINT_URL`, `AWS_DEFAULT_REGION`, and a file that relied on the shell's `AWS_ALLOW_HTTP`.
