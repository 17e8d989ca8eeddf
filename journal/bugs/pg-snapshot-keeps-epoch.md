# A machine that went back to a snapshot kept its epoch

**Found by** a model-run reading of the PostgreSQL connector, and shown by its test.

**Showed as** a paused reader being told of no change, after the log had gone back and then passed its position.

**Cause.** A snapshot with memory keeps the start time that [an epoch is made of](pg-restore-behind-relay.md), and log positions are used
again.

**Fix.** A relay that finds the log behind its own head vouches for nothing until the log has passed it, or PostgreSQL is restarted. It then
starts afresh, after every position that it gave out.

That left a relay that starts after the snapshot's return, with a server that is paused until the log passes its position. So a position now shows which history it is from:

- A round ends at an offset that depends on its marker's time. At first every relay saw every relay's markers, and reset a reader that was at none of them. [Markers are now silent](../silent-markers.md), and a relay checks that time against its own rounds.
- A change table's readers put a random stamp in the head row each second, and an offset's low 16 bits are the stamp.

**Not built.** A new epoch at each relay's start: relays would never agree, and each move between them would drop all entries.

**What no feed can know.** Suppose that a server hears nothing from the feed from before the snapshot until after its return, and fetches a value that is then undone. Its position is in both histories,
and the database is bit for bit one that sat idle. Only dropping all entries whenever a feed has been silent would cover that. So the manual still says to restart PostgreSQL.

**Cost.** A relay keeps 8 bytes for each round, up to 2 MB a backend. A change table takes one more write a second.

**Test.** `HistoryTest`, `ChangeTableTest.aPositionFromBeforeTheMachineWentBackToASnapshotIsResetByEveryReader` and `MirrorTest.aReaderThatTheUpstreamDisownsIsResetThoughTheRelayHasPassedIt`.
