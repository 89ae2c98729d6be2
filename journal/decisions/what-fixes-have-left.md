# What only a program of 0.2.0 still does

**Topic.** Gateways and clients.

**Status.** In force.

Each of these bugs is fixed in this release. A later program cannot tell what 0.2.0 has written here from a right file, so no test shows the case without that release's binary.
The [changelog](../../CHANGELOG.md#steps-from-020) has the step that avoids each. Those of W98, W103 and H65 [end with the switch to format 3](format-3-is-a-superset.md#earlier-releases).

| Bug | What is left |
|---|---|
| [W104](../bugs/w104-a-payrolls-forgotten-key.md) | A lookup denies the key of a payroll that only 0.2.0 has run |
