# After one write, a slow key's lookups failed for 12 s

**Found by** an independent, model-run test of the fixes to the core. It was never released.

**Showed as** 111 of 470 lookups failing, for a 600 ms key of a loader whose other keys took 2 ms.

**Cause.** An attempt at [known-S2-loader-reads-cache-elsewhere](known-S2-loader-reads-cache-elsewhere.md) cut short the life of a value that was loaded just after its key's change.
It spared slow backends, but judged them by their last fetch, of any key.

**Fix.** That attempt is undone. A key's own last fetch would be a guess too, since its next may be slower.

**Cost.** That bug is open again.

**Test.** `SecondHandValuesTest.aHotKeyOfALoaderThatKeepsTheRuleStaysAHit`.
