# A position in the binary log outlives a machine's snapshot

**Found by** reasoning, while the feed was designed. It is open.

**Cause.** A machine that goes back to a snapshot with its memory keeps its server's run, and so the feed's epoch. It then writes other transactions at the same offsets. A reader that was running checks its last event, and starts an epoch. A reader that starts afterwards has nothing to check. If the log has grown past a server's old position by then, and a transaction happens to end just there, that server keeps the values that the snapshot undid.

**Why it is open.** [A hash in the offset](../binlog.md#positions) would reset servers that move between relays on an idle database. A new reader could find the last event by its usual length of 31 bytes, but a position at the head of a file, where an idle server's often is, would still have no hash. So a cache could know, at the price of reading a whole file at each start. Restarting the database after such a snapshot avoids it.

**Test.** `BinlogResumeTest.aReaderIsResetIfItsPlaceWasWrittenAgainWhileNoFeedRan` is expected to fail.
