# A server that has just restarted takes dropped values from a peer that wakes

**Found by** an independent, model-run test of drops and spot checks.

**Showed as** dropped values for about 1.2 s after a paused peer woke, in 5 of 10 rounds.

**Cause.** Not found. The server may be ready before it has heard the drops.

**Open.** No fix has been tried, and there is no test yet.
