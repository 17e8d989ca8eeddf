# Evictions through the app's old manager went nowhere

**Found by** an independent, model-run test of the cache annotations.

**Showed.** Every read after the write was old, even on one instance.

**Cause.** The old manager lived on, and a bean that injected it by class evicted from caches that nobody read.

**Fix.** If a bean of the app's holds another manager that no annotation names, nothing is renewed, and the log names both beans.

**Still open.** Spring records no holder of a manager that is looked up at each use, and a manager that an annotation names is taken to have its own caches. Forwarding the old manager's evictions was weighed and not built: `CaffeineCache` has final methods, so it cannot be proxied, and any other wrapper fails the app's casts.

**Cost.** An app that uses a second manager only by hand loses its long entries too.

**Test.** `AppSetupsTest.nothingLastsWhileABeanHoldsTheOldManagerOrAWatchedTableMayBeAnother`; expected to fail, `anEvictionThroughAnOldManagerThatIsLookedUpEndsTheValue`.
