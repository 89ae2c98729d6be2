# What only a program of 0.2.0 still does

**Topic.** Gateways and clients.

**Status.** In force.

Each of these bugs is fixed in this release. A later program cannot tell what 0.2.0 has written here from a right file, so no test shows the case without that release's binary.
The [changelog](../CHANGELOG.md#steps-from-020) has the step that avoids each.

| Bug | What is left |
|---|---|
| [W98](bug-w98-a-resume-forgot-the-steps-back.md) | A rebuild by 0.2.0's command forgets the steps back of the date |
| [W103](bug-w103-seen-under-an-overruled-amendment.md) | A webhook misses a resume that overrules an amendment, if its gateway has run 0.2.0 until then |
| [W104](bug-w104-a-payrolls-forgotten-key.md) | A lookup denies the key of a payroll that only 0.2.0 has run |
| [H65](bug-h65-a-resume-under-a-used-number.md) | Members sign a stale resume that 0.2.0's command has proposed |
