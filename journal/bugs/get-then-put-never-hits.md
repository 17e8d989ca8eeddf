# The app's own get and put never hit in a lasting cache

**Found by** an independent, model-run test of the cache annotations, as a lead.

**Showed.** Every `get` missed, and every `put` wrote a row.

**Cause.** A `put` by hand may be a write, though it follows a miss, so it only evicted.

**Fix.** It still sends its row, but also stores its value, which is not renewed. It evicts as before inside a writing transaction, or if a different value was stored since its miss.

**Cost.** None. Such a value lasts under 2 s, and each reload evicts the key on other instances. `get(key, loader)` has neither cost.

**Test.** `AppSetupsTest.theAppsOwnPutAfterItsMissHitsAndEvictsOnOtherInstances`, and `theAppsOwnPutEvictsAValueThatWasLoadedSinceItsMiss` for the guard.
