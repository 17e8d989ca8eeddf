# After a ChangeLog's reset, a value from before a commit was renewed

**Found by** an independent, model-run test of the Java API and the connectors.

**Showed as** 236 of 1,000 reads giving an old price, up to 2.3 s after its commit. An import had overflowed the log between the announcement and the commit.

**Cause.** A reset hides the keys that were just named, and is never [marked as provisional](changelog-on-connector-serves-late.md). So a connector's old value was renewed until the next repeat.
A server's first answer hid them too, for any kind of source.

**Fix.** After a start or a reset every key is settling for 2 s, unless the next answer is not provisional.

**Tried and failed.** Only on paper: withholding the feed's evidence for that time. A peer that had seen no gap would still have renewed the value.

**Cost.** With a log that announces changes before their commits, what is fetched in the 2 s after a start or a reset is fetched once more. With any other feed, so is what is fetched before its next answer.

**Test.** `SettlingKeysTest.aKeyThatWasAnnouncedBeforeAStartOrResetIsSettling`.
