# A relay that started during a deploy ignored the old process's writes

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 1,140 of 1,140 lookups missed a write that the old process finished 12 s after the switch.

**Cause.** Only a feed that had followed the old log waited. Servers left that relay for the new one, which vouched at once.

**Fix.** `Handovers` notices a relay or peer that vouches within 14 s of a handover's start. The cell then stops believing the feed until 15 s after it last heard of the handover.

**Second fix.** With no relays, and lookups only at a server that started during the deploy, 550 of 1,100 were still stale. A source now gives the end of the wait as `feedIncompleteUntilNanos`, and servers pass it on as they do a verdict, but with no alert. A server whose feed goes from one log to another with no handover, as when its only relay restarts, starts the same wait. Each such deploy now costs 19 s of hits, not 15. `SourcesVerdictTest` and `DeployTest.aServerThatSeesADeployHasTheFleetWaitWithNoAlarm` test it.

**Still open** for a server that hears from none that saw the deploy. A service that has run alone for a day with no write, and one whose predecessor is still writing, send it the same bytes. The only safe rule is to renew nothing for 15 s after every start. That was not built: it would lose every kept cache, for logs in a database too, which have no such gap.

**Third fix.** The service does know that its log is new and in memory. `ChangeEndpoint` now names `{}*` at each poll until 15 s after its first, and the manual asks other such services to do the same. That costs 15 s of lasting hits at a service's first start, which every later deploy already cost. `DeployTest.aNewChangeEndpointCoversTheOldProcessesLastWritesForALoneServer` failed without it. Other tests now use a log that has no predecessor. The bug stays open for a service that does not do this.

**Rejected.** A verdict at every handover, which was written first. It would raise a critical alert at each ordinary deploy.

**Test.** `DeployTest.aServerThatTurnsToARelayWhichMissedTheDeployStopsBelievingTheFeed`, `HandoversTest`. `DeployTest.aLoneServerThatStartsDuringADeploySeesTheOldProcessesLastWrite` is expected to fail.

**Cost.** The verdict raises the alert for a feed that is not believed. A server that first hears of a handover late [raised it needlessly](server-started-in-deploy-accuses-feed.md).
