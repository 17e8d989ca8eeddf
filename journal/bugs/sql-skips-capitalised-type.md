# `tailblame sql` skipped `type: MySQL`

**Found by** an independent, model-run test of the operator's tools. It printed no triggers for that backend, and exited 0.

**Cause.** The type was looked up as typed.

**Fix.** `sql` and servers share one lookup. Kafka's `proof` ignores case too, which has no test. The test is `FleetWatcherTest.theSetupSqlIgnoresTheCaseOfAType`.

**Cost.** `sql` now refuses a type that is not installed.
