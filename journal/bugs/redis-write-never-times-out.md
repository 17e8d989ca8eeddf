# A blocked write to Redis took a fetch thread for good

**Found by** an independent, model-run check of leads from reading the code.

**Showed as** every lookup failing after open connections had gone silent four times, though new ones worked.

**Cause.** A socket's timeout covers only reads, and a large request filled the send buffer.

**Fix.** Half a second after a batch expires, a connection that is still at work on it is closed. PostgreSQL's fetches share that code.

**Cost.** None.

**Test.** `FetchFaultsTest.aWriteThatBlocksGivesUpItsThread`.
