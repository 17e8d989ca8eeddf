# Redis 8.10 hides keys from a feed whose user may not read them

**Found by** a model's reading of Redis's `tracking.c`, to check [another fix](redis-password-rotation-empties-cache.md).

**Showed as** a stale value on Redis 8.10.5, with a feed whose user had no key pattern and a source whose user had one.

**Cause.** From 8.10, Redis filters broadcast invalidations by the subscriber's ACL. No tag of 7.2 to 8.8 does, and Valkey 9.2 does not. A relay's user needed no right to any key before. With one user for both there is no fault, since a key that it may not read is never cached.

**Fix.** Unless the version is known not to filter, the feed proves its right to the prefix as it connects, by `ACL GETUSER`. A first fix tried two sample keys, and left stale what `~*[^x]` excludes. Without the proof, each round carries the mark of its user, and a source with another user is reset and logs why.

**Cost.** On such a Redis, a relay whose own user has no proof gives no lasting hits, even if it may read every key. A single such user for both costs one key in each round. A user without `+acl|getuser` leaves one denial in `ACL LOG` each time the feed connects: Redis has no way to ask whether a command is allowed that the least ACL may use.

**Test.** `RedisBackendTest.aFeedWhoseUserMayNotReadAKeyLeavesNoValueStale`, which shows the bug only with Redis 8.10 or later on the `PATH`. `KeyRightsTest` checks the rule on any Redis.

**A bug in the fix.** A model-run test restarted Redis 8.10 under a relay with a user of its own. Redis answered the proof with `LOADING` or `CLUSTERDOWN`, which was taken for a missing right until the next edit of the ACL: 200 unchanged keys cost 2,000 fetches. Those errors come after Redis's check of the ACL, and now count as passing it: `KeyRightsTest.aRedisThatServesNoKeysJustThenStillProvesTheRight`.
