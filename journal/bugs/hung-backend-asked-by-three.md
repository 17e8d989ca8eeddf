# When a backend hung, three servers fetched one server's key

**Found by** the project's audit (`--seed 9104 --parts episodes`), once its `ONE_QUERY` line was strict again. It was never released.

**Showed as** three queries for one key at a paused Redis or PostgreSQL, in 6 of 8 cases, where the audit allows two: the home's and the
asker's.

**Cause.** The fix of [herd-fetched-by-every-server](herd-fetched-by-every-server.md) sent a key that its home declined to its next home. When
the backend itself hung, that one fetched and declined too, and the asker then fetched.

**Fix.** That step is gone, and the asker fetches a declined key, as in 0.5.0. Having the asker stop after two homes was rejected: it would
fail lookups whenever both had lost their way.

**Cost.** While a home cannot reach a backend, each server that misses one of its keys fetches it. So does each for a home's first slow key
in a minute: the herd's script made 33 fetches of 30 keys.

**Test.** `SickHomeTest.aBackendThatHangsIsAskedForAKeyByTwoServersAtMost`.
