# A change announced before an unseen commit overshot the bound

**Found by** the project itself, as a known limit. An independent, model-run test of the Java API showed it on real processes.

**Showed as** an old price served for 7.5 s after a commit that came 2.5 s after its announcement.

**Cause.** The change was repeated after 1 s and 10 s. In between, the old value was fetched again and renewed.

**Fix.** It is repeated every second for 10 s, and what the app's own code loads within 2 s of a key's naming is not renewed. So such a key lasts under 2 s at a time until the repeats end. A `ChangeEndpoint` marks its answers as provisional, so that a cache which reads it over HTTP does the same. Two more repeats, after a minute and after ten, keep a later commit from being missed for good.

**Open.** A commit that comes after 10 s is seen only at the next of those, and no fix is possible. Take a write that committed before its announcement, and one that commits a minute after: if nothing reads the key in between, the cache sees the same calls and values in both, and could be right in the second only by never again renewing a key that was ever written. That was weighed again and not built: an app with no `Transactions` never confirms a commit, so each key that it writes would lose its hits for good, and the set of those keys has no bound.

**Cost.** `write`, `append` and `ChangeEndpoint.changed` log a key 13 times where they logged it 3, and a hot key is fetched about as often. A key that is read about once a minute misses up to twice more after each write. `appendCommitted` and `committed` log it once.

**Test.** `UnsettledValuesTest.aCommitThatComesSecondsAfterItsAnnouncementIsSeenInTime`, `RepeatsTest` and `HttpFeedTest.aKeyThatWasAnnouncedBeforeItsCommitIsNotRenewedUntilItSettles`. `RepeatsTest.aKeyIsRepeatedWithinTheBoundOfACommitThatComesLater` is expected to fail.
