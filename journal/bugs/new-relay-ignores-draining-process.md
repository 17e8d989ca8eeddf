# A relay that started during a deploy ignored the old process's writes

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 1,140 of 1,140 lookups missed a write that the old process finished 12 s after the switch.

**Cause.** Only a feed that had followed the old log waited. Servers left that relay for the new one, which vouched at once.

**Fix.** `Handovers` notices a relay or peer that vouches within 14 s of a handover's start. The cell then stops believing the feed until 15 s after it last heard of the handover.

**Still open** if no server that saw the deploy hears from the new one in that time, or if the old process drains for longer than the verdict lasts. A deploy that a feed has missed sends it the same bytes as no deploy. A log in the database has neither gap.
With no relays, and lookups only at a server that started during the deploy, 550 of 1,100 were still stale. The fix left to try is a verdict at every handover, of a new kind that raises no alert.

**Rejected.** A verdict at every handover, which was written first. It would raise a critical alert at each ordinary deploy.

**Test.** `DeployTest.aServerThatTurnsToARelayWhichMissedTheDeployStopsBelievingTheFeed`, `HandoversTest`. `DeployTest.aLoneServerThatStartsDuringADeploySeesTheOldProcessesLastWrite` is expected to fail.

**Cost.** The verdict raises the alert for a feed that is not believed. A server that first hears of a handover late can raise it needlessly.
