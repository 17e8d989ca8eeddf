# A server cut off from a backend failed its peers' lookups

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** 5 to 8% of lookups on healthy servers timing out, in waves, for as long as the cut lasted.

**Cause.** A connect timeout counted as the backend's answer, and its 2 s as the backend's latency. The home then took asks again. Every edit of the fleet file also made it forget.

**Fix.** A source reports `Fault.UNREACHED`. That ends no silence and teaches no latency, and the home declines the key, which goes to its next home.

**Cost.** One more hop for a declined key.

**Test.** `SickHomeTest.lookupsAreServedWhenTheHomesConnectionsFail`.
