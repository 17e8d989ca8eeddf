# A spot check accused a feed of the writes that a stall had held up

**Found by** the project's audit, as a false alarm after Kafka was paused.

**Cause.** A changed value had 2 s of the feed's evidence to be named. By reading, after a stall the feed's own probes get through while a writer is still backing off.

**Fix.** A change that is found near a stall has until 15 s after that stall's end. Only its first stall counts. Suspending all checks after each stall would never have caught a feed that both stalls and omits.

**Cost.** After a stall, an omission is caught up to 15 s later.

**Open.** A writer that is held up while the feed is not looks just like an omission.

**Tests.** `SpotCheckTest.aFeedThatStalledIsNotAccusedOfTheWritesThatTheStallHeldUp` and `aFeedThatOmitsChangesIsCaughtThoughItKeepsStalling`.
`aFeedIsNotAccusedOfWritesThatAreAnnouncedAndAcknowledgedLongAfterTheirCommit` is still expected to fail.
