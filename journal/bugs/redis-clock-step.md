# A step of Redis's clock left expired values served

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 2,448 of 2,700 reads giving an expired value, for 30 s after Redis's clock stepped a minute ahead.

**Cause.** A time to live is counted on the server's own clock, Redis names an expired key only when it deletes it, and nothing watched Redis's clock.

**Fix.** A fetch takes 0.25 s and a thousandth off each time to live. Each round of the feed reads Redis's time, and resets if it has gained more than that margin since any earlier round. So small steps and fast slews add up, and ordinary drift never drops anything.

**Cost.** A forward step drops all entries, and a key that expires is fetched again slightly sooner.

**Test.** `FeedGuardsTest.aStepOfRedissClockDropsEverythingOnce` and `howeverFastRedissClockRunsAKeyEndsHereOrTheFeedResetsBeforeItExpires`.
