# Redis 8.10 hides keys from a feed whose user may not read them

**Found by** a model's reading of Redis's `tracking.c`, to check [another fix](redis-password-rotation-empties-cache.md).

**Showed as** a stale value on Redis 8.10.5, with a feed whose user had no key pattern and a source whose user had one.

**Cause.** From 8.10, Redis filters broadcast invalidations by the subscriber's ACL. No tag of 7.2 to 8.8 does, and Valkey 9.2 does not. A relay's user needed no right to any key before. With one user for both there is no fault, since a key that it may not read is never cached.

**Fix.** Unless the version is known not to filter, the feed tries its right to the prefix as it connects. Without that right, each round carries the mark of its user, and a source with another user is reset and logs why.

**Cost.** On such a Redis, a relay whose own user may not read the whole prefix gives no lasting hits. A single such user for both costs one key in each round.

**Test.** `RedisBackendTest.aFeedWhoseUserMayReadNoKeyLeavesNoValueStale`, which shows the bug only with Redis 8.10 or later on the `PATH`. `KeyRightsTest` checks the rule on any Redis.
