# The dashboard, `status` and reports said false things

**Found by** an independent, model-run test of the dashboard in a browser.

| what it said | cause | fix | test |
| --- | --- | --- | --- |
| More space helps by 85%, for minutes after a restart, at a backend with no fetches | The saving was reckoned from what the backend held while the cache refilled, and then remembered. | Idle space counts as the backend's own. | `TailBlameTest.moreSpaceIsNotSaidToHelpWhileACacheWithRoomForAllIsRefilling` |
| "No" in a backend's row, and a saving in its move | The row has a long memory, and the move had one step's curve. | The move defers to the row. | `MoreSpaceTest.noMoveSaysThatSpaceHelpsABackendWhoseRowSaysThatItDoesNot` |
| Two servers' silences were one server's | They shared a topic. | Up to ten servers have an entry each. | `DashboardTest.aFleetWithUnusualBackendsAndTwoLostServers` |
| Lookups go to the backend, under a silent feed and a longer bound | One text served for every bound. | The notice says that values are served unchecked. | The same |
| "If shared" was 0 under a silent feed | The shadow cache's entries expired only with no feed. | They expire while the feed is silent. | The same |
| An immutable backend had a feed age, and a pin had no figure | Neither was reported. | Both are. | The same |
| A report blamed a backend for a breach in a controller's outage, or in a server's pause | Blame came only from what a controller heard. | The report compares that with the clients' windows. It says what part has no blame, and puts it on the timeline. | `DashboardTest.aReportOfABreachThatNoControllerSaw` |
| Every share was 0% under `shared-lru` | That policy has no shares. | What is held is shown. | `SharedFetchesTest.underOneSharedCacheAShareIsWhatTheBackendHolds` |
| A simulated fleet had no zones | Its cells' names had none. | They have. That changes which cell is a key's fleet home, so a seed's scores move slightly. | `SimulateCommandTest.aReportShowsTheZones` |

The tester also saw twice the true pages a second for 2 s after a controller woke. Pauses of 3, 8 and 20 s on 0.7.0's real processes did not show that, so nothing was changed for it.
