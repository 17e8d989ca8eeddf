# An idle connection served values under a removed default

**Found by** an independent, model-run test of the repairs to the connectors.

**Showed as** 96 of 160 fresh reads with a sale price, through a pooler, 3 s after the server saw that default go. It was never released.

**Cause.** Each connection copied the test for [outdated sessions](pooler-keeps-removed-default.md) as it opened. One that was idle while
the default came and went found nothing changed, and kept its old test.

**Fix.** Each transaction takes the test from the backend's `AppSettings`.

**Cost.** None beyond that of the first fix.

**Test.** `DefaultsTest.aConnectionThatWasIdleMeanwhileKnowsOfTheRemoval`.
