# The replay's test no longer counted its pages

**Found by** an independent, model-run reading of the project's history.

**Showed as** a test that only required that no page failed, and a rate of over 10 lookups a second. Its earlier form had counted all 20 pages.

**Cause.** The test was rewritten to run the command, whose JSON has no count of pages.

**Fix.** It requires 20 checked reads, and 20 scored lookups, worked out from the rate and the log's span. The system already passed.

**Cost.** None.

**Test.** `ReplayTest.withNoWarmUpItServesItsFirstPage`. It fails when a run ends one nanosecond early, so that its last page is left out.
