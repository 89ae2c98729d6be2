# H113: a gateway whose disk hung stopped paying and reading

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** While a gateway's file system was frozen, one call with `wait=0` stopped all of its payments and reads for the whole hang, and those of its neighbour at a provider. A folder that did not answer needed no such call.

**Cause.** The sweep ran on the thread that pays. It measured the request store, which takes a lock that the writer holds through its sync, and it read the webhook's file. A 202 waited for the store with no limit.

**Fix.** Both steps run on a thread that may wait. A sweep that takes over 5 s makes the gateway not ready. A 202 that is not on disk within 5 s becomes the outcome if there is one, and otherwise a 503.

**Cost.** A disk whose sync takes over 5 s gives 503s where it gave late 202s.

**Test.** `clients/python/tests/test_hung_disk.py` hangs the webhook's file. A frozen store needs root, and only the script that found the bug covers it.
