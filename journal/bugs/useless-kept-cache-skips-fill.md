# A server whose kept entries were void served before it had its keys

**Found by** an independent, model-run test of the core and the cluster.

**Showed as** about 1,200 fetches in the first second after `ready`, with a Redis backend and no relay, against 22 with the kept file
deleted.

**Cause.** Any entry in the store made a server count as warm, even one that its feed would never renew. A warm server skips its fill.

**Fix.** It is judged once the feeds have answered. It is warm only if every feed has gone on from where the last process left it.

**Cost.** Such a start takes as long as an empty one. Entries with a time to live are not counted, so a backend of those alone is still
filled while the server serves.

**Test.** `DeployTest.aServerWhoseFeedWasResetIsFilledBeforeItServes`.
