# When a paused server woke, the cell fetched every dropped key again

**Found by** an independent, model-run test of the fixes to the core, in one run. It was never released.

**Showed as** 4,288 fetches of 3,000 current keys, where there had been 1,001.

**Cause.** The fix of [late-copy-undoes-drop](late-copy-undoes-drop.md) had a drop made again for any entry that a late server held.

**Fix.** A copy counts only if its server is now the key's home.

**Cost.** The late server's own keys are still fetched again.

**Test.** `DropNewsTest.aLateServerTakesBackNoCopiesOfKeysWhoseHomesAreWell`.
