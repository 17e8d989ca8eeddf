# Fresh reads of one slow key timed out behind each other, though there were peers

**Found by** an independent, model-run test of the core.

**Showed as** 3 to 9% of fresh reads failing, when four servers each read one key of a 280 ms backend 20 times a second.

**Cause.** Each peer was fetching the key for its own reads, and so declined. None was asked again, though one began a new enough fetch moments later.

**Fix.** If all decline, all are asked once more when half the read's time has gone. Any fetch that could still serve it is then in flight.

**Open.** If the servers' fetches all begin at about the same time, none begins soon enough for some reads. That is [known-R21-fresh-waits-twice](known-R21-fresh-waits-twice.md) on every server at once. On real processes 18 of 1,111 still failed, in one run. Having the servers take turns is untried.

**Cost.** Up to four more small messages for such a read.

**Test.** `SlowBackendTest.freshReadsOfAHotKeyTakeWhicheverServersFetchBeginsNext`. `aFreshReadBehindAnotherFetchIsServedWithNoFreePeer` is expected to fail.
