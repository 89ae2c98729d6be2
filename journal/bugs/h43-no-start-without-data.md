# H43: a gateway without `data/` did not start on a full disk

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** It exited 2, with "No such file or directory".

**Cause.** The request store was forgiven for not making the folder, and the header's file then could not be made in it.

**Fix.** A missing file counts as empty, and is made by the first write that finds room.

**Test.** `mounts::a_gateway_that_has_lost_its_data_starts_on_a_full_disk`.

**Cost.** None.
