# L54. Two exports at once lost each other's files

**Status.** Fixed.

**Found by** an independent test, by a language model. Two cooperatives' exports went into one folder at once. Both exited 0, and in the first round one's `export.json` was gone, where it should have been set aside. See [the script](../scripts/operator/two-exports-at-once.sh).

**Cause.** Each looked for an earlier file and then renamed its own over the name, with no lock. The tables are open to the same race.

**Fix.** An export locks its folder, and a second is refused at once. It does not wait, since the first may take hours.

**Test.** `archive::closing::an_export_refuses_a_folder_that_another_is_writing_to`.

**Cost.** `--out` cannot be the very folder of a running network, which has the same lock.
