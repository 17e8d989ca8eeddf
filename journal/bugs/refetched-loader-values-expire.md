# A loader's background refetches were all wasted

**Found by** an independent, model-run test of the fixes to the core and the Java API. It was never released.

**Showed as** 30 of 30 reads missing, 5 s after their keys had changed and been fetched again.

**Cause.** A value that is [loaded just after its key's change](known-S2-loader-reads-cache-elsewhere.md) is not renewed. A refetch is made just then, and nothing lined the key up again.

**Fix.** Once such a key has settled, the cache names it to itself again, unless it has been fetched since. That lines it up for a refetch that is kept.

**Cost.** A changed key is fetched twice in the background, not once.

**Test.** `SettlingKeysTest`.
