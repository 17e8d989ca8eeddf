# A server that never reached its feed serves old values again after a verdict

**Found by** an independent, model-run test of drops and spot checks.

**Showed as** 200 and 199 of 200 old values, 40 s after the verdict. The backend had `max_staleness: 1h`, and this server's polls had hung since its start.

**Cause**, by reading. With no position in the feed, `Reading.unchallenged` asks only whether the feed is believed now. The verdict's end is recorded where that path does not look.

**Open.** No fix has been tried. On a verdict with no position, end every entry, as missed drops do.

**Test.** None yet.
