# A fresh read took the answer of a fetch that began before it

**Found by** an independent, model-run test of the Java API.

**Showed as** the old price in about 48 of 60 `getFresh` calls made after a commit that the feed had yet to name.

**Cause.** One number stood for both when a value was fetched and until when a feed vouches for it. The feed's next answer made an old fetch look new.

**Fix.** `Evidenced` keeps the fetch's start as well, and `Waiter.takes` judges fresh reads and reads after a drop by that alone. Of two values, the store keeps the one that was fetched later, where they used to tie and the later arrival won.

**Tried and failed.** Keeping the newer entry against every older arrival stopped copies from becoming home entries at a handover. An older arrival of the same bytes may now take its place.

**Cost.** More fresh reads wait for a second fetch.

**Test.** `UnannouncedWriteTest.aFreshReadDoesNotTakeAFetchThatBeganBeforeIt` and `anOlderFetchThatEndsLaterDoesNotReplaceANewerValue`.
