# A key that ends in a space outlived its row's write

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** an old value for `HALF ` after `HALF` had changed, under a separate feed.

**Cause.** SQL's usual collations ignore spaces at the end, and a feed names only the row's own spelling.

**Fix.** Under any separate feed, a key with a space at its end or before a separator is doubtful, and a change to such a key also names the key without the space. Refusing padding collations would have refused the `_bin` that we advise.

**Cost.** Such keys last under 2 s. Each changed key is scanned for a space.

**Test.** `DoubtfulAnswersTest.aKeyThatEndsInASpaceIsNotRenewedSinceSqlFindsAnotherRowForIt` and `PairedFeedTest.aChangeToAPaddedKeyAlsoNamesThePlainKey`.
