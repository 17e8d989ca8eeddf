# One hung login kept a relay on the old primary

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 100 of 100 keys staying stale for 15 s, after a balancer left logins unanswered for 0.7 s as it switched.

**Cause.** A `Lookout` had one look at a time, and that one waited out its timeout.

**Fix.** The next look starts on time. Once they have gone unanswered for 500 ms they start twice a second, up to 64 at once. A first limit
of eight was soon full where a login may wait longer than 2 s. That holds for Redis and for name lookups too.

**Cost.** A backend that hangs has about four logins waiting from each process, and more with a longer timeout.

**Test.** `LookoutTest.looksThatHangDoNotHoldUpTheNext`.
