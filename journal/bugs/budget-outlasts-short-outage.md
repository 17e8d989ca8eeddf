# A short outage started a budget as it ended

**Found by** an independent, model-run test of the controllers.

**Showed as** lookups failing for 8 s or more after a 200 ms backend had answered 503 for 3 s.

**Cause.** The round in which it recovered had both [failures and answers over the goal](hung-shard-throttles-good-keys.md).

**Fix.** See there. The late answers that end a stall start nothing either: they must come in two rounds, with a backlog still in flight.

**Cost.** None.

**Test.** `OverloadOrFaultTest.anOutageFailsNothingOnceItIsOver`.
