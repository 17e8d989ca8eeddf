# A server that kept no entry replays its feed's backlog

**Found by** an independent, model-run test of the fix of [empty-dropper-forgets-drops](empty-dropper-forgets-drops.md), which caused it.

**Showed as** a server being ready 8 s later, and fetching all 1,025 of its keys again at each read, while a feed took 30 s to replay. No value was wrong.

**Cause.** An empty cache is now kept for the sake of its drops, and with it the feed's position. A server with entries has always replayed so.

**Fix.** With no good entry and no verdict, the next process takes only the drops.

**Cost.** That backend's samples for its miss curve start afresh.

**Test.** `ReattachCasesTest.aServerThatKeptNoEntryWaitsForNoReplay`.
