# The ten seconds, with aborts in place of lapses

**Status.** Measured.
