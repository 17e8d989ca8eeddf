# A cut between the hub and a home made the home flap

**Found by** an independent, model-run check of clients' requests under faults, from a limit in the journal.

**Showed as** 27 and 94 keys fetched twice during three cuts.

**Cause.** Asks were lost at the hub, so the home seemed silent. Pings go direct, so it then seemed well.

**Fix.** An ask that is lost through the hub is repeated direct, and so are all to that peer for 5 s.

**Cost.** With a hub, a dead home is left one patience later: 8 to 60 ms.

**Test.** `HubTest.aHomeThatTheHubCannotReachIsAskedDirectly`.
