# In `bench`, lost or late reports stopped all pooling

**Found by** a model-run comparison of the policies on real processes, with reports that were lost, skewed or late.

**Showed as** 43 to 52 fetches for each 100 lookups, where the same fleet made 28 with no such event. No byte passed between peers, from the first second. `simulate` was not affected, and nor is a real fleet.

**Cause.** To lose or delay reports, `bench` gives each server its own address for each controller, and ends the handshake there. That end did not say that it was a controller. So the servers listed different controllers and had reached none in common, and [rightly took each other for other fleets](../fleet-identity.md).

**Fix.** The tap identifies itself as one controller.

**Test.** `ReportTapTest.serversThatReportThroughTheTapTakeEachOtherForPeers`.
