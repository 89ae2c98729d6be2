# W129. A forked Python client returned another member's balance

**Status.** Fixed.

**Found by** an independent test, by a language model. A client made one call, and six forked workers then asked for six accounts, as under a pre-forking web server.
They shared the idle connection, and read each other's answers. `account()` returned them without an error. Transfers were safe, since each needs its own receipt.

## Connections

| Option | Verdict |
|---|---|
| Raise in a forked process | Right, but gunicorn's `--preload` and Celery are ordinary uses. |
| Close the pool in a hook after the fork | Closing takes the pool's lock, which a thread that no longer exists may hold. uWSGI also forks without Python's hooks. |
| **Each process makes its own pool and lock at its first call** | Chosen. A process is known by its id and by a count of forks, since either alone can miss one. |

A feed that is inherited is in the middle of an answer. It notices the fork when it is next resumed, and reconnects after its cursor. Leaving that answer takes its pool's lock, so each feed has a pool of its own.

## Answers

Comparing an answer with its question covers only those that name their subject. A 404, a position, an empty page and a cursor do not.
So each call has a random `Tallyport-Call`, which the gateway repeats, and another mark counts as a broken connection. We did not use `X-Request-Id`, which proxies overwrite.

A missing mark is accepted, since a proxy's own errors have none, and neither have an earlier gateway's answers. For those the client also compares the account, the reservation or the cursor wherever an answer has one.

**Tests.** `clients/python/tests/test_forks.py`. With the earlier client, four of its tests failed, and that of the feed hung.
