# A lagging replica gave dropped values to a server that had missed the drops

**Found by** a model's reading of `Freshness.missedDrops`, and shown only in virtual time.

**Showed as** a value that had been dropped 11 s before. It took `max_staleness`, a lagging replica, a silent feed, and a server that had missed more drops than its peers remember.

**Cause.** With a feed, that server ended its entries, but barred no later fetch. While a feed is silent, a longer bound lets a replica answer for any key that is not known to have changed.

**Fix.** Missed drops bar every value from before the last of them, as they do with no feed.

**Cost.** That server reads no replica until the replica has passed the last missed drop.

**Test.** `ReplacedValuesTest.whileTheFeedIsSilentAReplicaUndoesNoDropThatWasMissed`.
