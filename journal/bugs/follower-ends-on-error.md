# An Error ended a Redis or PostgreSQL feed for good

**Found by** a model-run review of the code.

**Showed as** a feed that never vouched again, and gave no reason, once its session had thrown an `Error`.

**Cause.** The follower's loop caught only exceptions.

**Fix.** Any failure ends only its session. A fetch thread likewise goes on to the next batch.

**Cost.** None.

**Test.** `FollowerTest`.
