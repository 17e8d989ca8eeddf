# Fresh reads surveyed a Redis Cluster without pause

**Found by** a model-run reading of the Redis source. One reader then caused up to a survey a millisecond, each with a login and a `CLUSTER NODES` at every node.

**Cause.** A fresh read starts the next survey at once, and surveys had no limit like that on a single Redis's checks.

**Fix.** Surveys start at least 5 ms apart.

**Cost.** A fresh read of a cluster can wait up to 5 ms more.

**Test.** `RedisClusterTest.freshReadsCauseAtMost200SurveysASecond` failed without the fix.
