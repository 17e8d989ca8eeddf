# A driver's option turned off the fetch's timeout

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** up to 14 queries for one key at once, from a server with four connections, with `preferQueryMode=simple` or
`stringtype=unspecified` in the URL.

**Cause.** The timeout was local to a transaction that had no `BEGIN`, and those options make the driver end it early.

**Fix.** Every fetch has a `BEGIN`. The options that change how statements are sent are also fixed, after the URL's own, so that no lock is
held between two requests either.

**Cost.** None.

**Test.** `PlanTest.noOptionOfTheDriverLosesTheTimeout`.
