# A loader that changed with no version mixed old and new values

**Found by** the project itself, as a known limit. An independent, model-run test of the Java API showed it on real processes.

**Showed as** 98 of 200 keys in the old release's form, on a server of the new one.

**Cause.** Two backends with one name and no version counted as the same.

**Fix.** An app's own backend pools only if it has a version or its source names a dataset, as was already so for keeping it across a restart. An app that changes its code and keeps its version has said that nothing changed, and the cache cannot see otherwise.

**Cost.** An app that pooled a loader with no version must give it one. Until then each server fetches for itself, and says so once in its log.

**Test.** `UnsettledValuesTest.aLoaderPoolsOnlyIfItHasAVersion`.
