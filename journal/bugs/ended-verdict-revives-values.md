# A server that never reached its feed served old values again after a verdict

**Found by** an independent, model-run test of drops and spot checks.

**Showed as** 200 and 199 of 200 old values, 40 s after the verdict. The backend had `max_staleness: 1h`, and this server's polls had hung since its start.

**Cause.** With no position in the feed, `Reading.unchallenged` asks only whether the feed is believed now. The verdict's end was recorded as the start of the feed's run, and this server had no run.

**Fix.** With no position, a verdict's start and its end each count as a change to every key.

**Cost.** Such a server fetches its entries again after a verdict, as other servers do.

**Test.** `CaughtFeedTest.theEndOfAVerdictRevivesNoValueThoughTheFeedHasNeverAnswered`.
