# L9: a file of history that could not be read was never repaired or reported

**Status.** Fixed.

**How it showed.** A file with a bad sector was not in the store after an hour. No peer was asked, and every gauge was 0.

**Cause.** A read error was taken for a passing one, for ever.

**Fix.** After three failed reads in a row the replica logs the error and counts the segment as missing, so it is fetched from the store or from peers.
The file itself stays until that has succeeded, since it may be the last copy. A lack of memory or of open files does not count.

**Test.** `unreadable::a_file_that_cannot_be_read_is_fetched_again_or_at_least_reported`.

**Cost.** A file that was given up in error, and that nobody else has, is tried again only after a restart.
