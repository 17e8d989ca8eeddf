# A removed default was served again through a pooler

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 109 of 109 wrong values, where a function assigned the setting only if it was unset, or was called between two double quotes.

**Cause.** A [fix for a pooler's leftover settings](other-clients-set-local-changes-values.md) searched the query's code for names, and missed these.

**Fix.** That fix is undone.

**Cost.** The bugs that it fixed are open.

**Test.** `DefaultsTest.aPooledSessionLosesARemovedSettingThoughTheQueryHasAFallback`.
