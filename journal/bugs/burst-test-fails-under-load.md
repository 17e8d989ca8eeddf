# The test of a burst of large values failed on a busy machine

**Found by** a run of the tests under load.

**Showed as** A home that had sent 34 MB, where the test allows under 32. It did so in 1 run of 25 beside busy processes.

**Cause.** The test, not the home. A home declines large values once 16 MB wait on the link, and the test took that for a bound on one lookup. But when the link is slow the asker repeats its ask, and the link has drained by then. With the link's loop slowed on purpose, the home fetched twice in 4 runs of 6, and sent up to 33 MB. The test also added up its own retries.

That was checked again with the clock running, beside 14 busy processes on two cores. In all 13 runs in which the home was asked once, it sent 17 MB. In the other 8 the asker repeated its ask after 430 to 870 ms, as it should at two fifths of its deadline of 1 s, and the home sent 20 to 33 MB.

**Fix.** The test stops the clock, so that there is one ask, and makes one attempt. Its limit is unchanged. With the same slowed loop it sent 17 MB in 6 runs of 6.

**Cost.** None. A slow link can still carry a second burst.

**Test.** `FleetTest.aBurstOfLargeValuesIsMostlyLeftToTheAsker`.
