# A writer that could not insert its evictions left stale values when it crashed

**Found by** the project itself, as a known issue.

**Showed.** First, a value that was loaded just before the writer's flag fell was never dropped. Then, a crash within a second of the first refused eviction told nobody, since the flag had yet to rise.

**Cause.** The write committed first, and the news followed. The flag, an advisory lock, also leaves no trace, so a reader that paused could miss it and go on renewing.

**Not an assumption.** It was once argued that no cache could know. That was wrong: the writer knows of the refusal before it commits.

**Fix.** The news comes first. The writer commits a hold on another connection, [as before a suspension](suspended-write-not-evicted.md). If that too is unsent after a second, it holds the flag for over a second on the write's own connection, and only then commits.
A reader's feed vouches for nothing past its last look at the flag. A reader that sees the flag, or goes a second without a look, renews nothing until the flag has been down for 3 s, and then drops all. So every reader either saw the flag or knows that it may have missed it. This replaced the drop each second.

**Tried earlier, and not kept.** Every refused write held the flag for 0.6 s. The writes took 641, 608 and 622 ms against 72 ms, for as long as the fault lasted, and a paused reader still missed the flag. Now the instance's own thread keeps the flag up, so only the first writes of a fault wait.

**Weighed, not built.** PostgreSQL's `NOTIFY` needs no right and commits with the write, but a stuck listener can fail other writers, and poolers lose it. A heartbeat row from each instance would cover every crash, but writes to the user's database for ever, and clears all caches at each crash.

**Cost.** The first writes of such a fault take 2 to 3 s longer, and keep their locks meanwhile. An instance that is paused, or cannot reach the database, for a second loses its entries, where it kept them before. Nothing is renewed in an instance's first 3 s.

**A slow commit** was still missed, since the flag covered one for only 1.8 s. Readers now [follow each transaction to its end](../writes-that-outlast-warnings.md).

**Tests.** In `AppSetupsTest`: `aWriterThatCrashesAsItsFirstEvictionIsRefusedLeavesNoStaleValue`, `aReaderThatCouldNotLookForTheUnsentFlagKeepsNoValue` and `whatIsLoadedJustBeforeTheUnsentFlagFallsIsDroppedToo`.
