# Once one Redis node took a new password, no other was offered the old one

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. After a failover in the middle of a rotation, all of one shard's lookups failed.

**Cause.** The nodes share a `Password`, which kept only the last that any had accepted.

**Fix.** For Redis, whose passwords are set on each server, it also keeps the one before.

**Test.** `RedisLoginTest.aNodeThatLacksTheNewPasswordGetsTheOldOneThoughAnotherHasTakenIt`.

**Cost.** The old password stays in memory, and is tried after each `WRONGPASS`.
