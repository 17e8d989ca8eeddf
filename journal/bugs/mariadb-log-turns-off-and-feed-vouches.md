# MariaDB stopped logging, and the feed went on vouching

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 20 of 20 changed keys stale 20 s after a `FLUSH LOGS` that failed, or after `FLUSH MASTER`.

**Cause.** The mark froze or went back, and a mark at or behind the stream meant that the feed had caught up.

**Fix.** Each round also asks where the log ends. No log stops the feed, and a log that ends before the stream starts an epoch. The count of such breaks starts again with each run of the server, so relays' epochs agree again after a restart.

**Cost.** One more statement a round on MariaDB, which waits while the log is being synced.

**Test.** `BinlogUnloggedTest.theFeedStopsWhenMariaDbTurnsItsLogOff` and `aLogThatMariaDbStartsAfreshWithNoCountResetsTheFeed`.
