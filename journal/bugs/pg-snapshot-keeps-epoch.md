# A machine that went back to a snapshot kept its epoch

**Found by** a model-run reading of the PostgreSQL connector, and shown by its test.

**Showed as** a paused reader being told of no change, after the log had gone back and then passed its position.

**Cause.** A snapshot with memory keeps the start time that [an epoch is made of](pg-restore-behind-relay.md), and log positions are used
again.

**Fix.** A relay that finds the log behind its own head vouches for nothing until the log has passed it, or PostgreSQL is restarted. It then
starts afresh, after every position that it gave out.

**Open.** A relay that starts after the snapshot's return, with a server that is paused until the log passes its position. That server sends
just what one would that had read this far in the new history, and the relay and database hold nothing of the old one. A position with room
for a commit's time could tell them apart, but every link and kept cache holds positions, so it was not built. Nor was a new
epoch at each relay's start, which would close it: relays would then never agree, and each move between them would drop all entries.

**Cost.** One query as a feed connects.

**Test.** `HistoryTest.aRelayThatSeesTheLogGoBackVouchesForNoReaderOfWhatWasUndone`. `norDoesARelayThatStartsAfterwards` is expected to
fail.
