# A new Redis did not hear the knock after its password changed

**Found by** running the Redis tests on Redis 8.10.5.

**Showed as** a feed that gave no evidence for 30 s after `requirepass` had changed and before the cache had the new password.

**Cause.** While logins are refused, [a burst of 16 bad logins](../failover-logins.md) shows that the address still leads to the same Redis. The burst was pipelined. Redis 8.10 answers only the first of a pipeline from a client that has not logged in, and leaves the rest unread. Its source has parsed one such command at a time since 8.4.

**Fix.** From 8.4 the logins are sent one after another.

**Cost.** On such a Redis the burst takes 16 round trips in place of one, and the silence after it as long again. So a distant Redis still loses hits until the password is right.

**Test.** `RedisLoginTest.aPasswordRotatesWithNoResetWhicheverEndChangesFirst` failed with that Redis on the `PATH`, and now passes.
