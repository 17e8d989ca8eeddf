# A relay's markers stopped the user's own Debezium connector

**Found by** a model-run test of the feeds. The connector delivered 0 of 50 orders, and none after the relay had stopped.

**Cause.** Each round committed a logical message, which every slot of the database gets. Debezium sends messages to a topic of their own, and waits for good if it cannot make that topic.

**Fix.** The message is rolled back, and the round ends when the stream has passed its place. [The design](../silent-markers.md) has the options.

**Cost.** See the design.

**Test.** `FeedTest.anotherReaderOfTheLogGetsNothingOfOurs`, `aCommitThatIsNotFlushedYetIsInTheNextRound` and `RoundsTest`.
