# Evictions through the app's old manager went nowhere

**Found by** an independent, model-run test of the cache annotations.

**Showed.** Every read after the write was old, even on one instance.

**Cause.** The old manager lived on, and a bean that injected it by class evicted from caches that nobody read.

**Fix.** If a bean of the app's holds another manager that no annotation names, nothing is renewed, and the log names both beans.

A manager that is looked up or named was [mended later](named-manager-takes-evictions.md).

**Cost.** An app that uses a second manager only by hand loses its long entries too.

**Test.** `AppSetupsTest.nothingLastsWhileABeanHoldsTheOldManagerOrAWatchedTableMayBeAnother` and `anEvictionThroughAnOldManagerThatIsLookedUpEndsTheValue`.
