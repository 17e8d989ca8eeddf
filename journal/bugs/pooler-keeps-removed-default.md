# A pooler's sessions kept two kinds of removed default

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** old results from `to_tsvector` and `current_setting('app.sale', true)` after `ALTER ROLE ... RESET ALL`, for as long as the
pooler kept its session.

**Cause.** The check for [removed defaults](changed-role-default-serves-old-schema.md) left out the text search configuration. It cannot
cover an app's own settings, which PostgreSQL does not list.

**Fix.** It covers the text search configuration. For the app's own, [each fetch checks its session](other-clients-set-local-changes-values.md).

**Tried and failed.** Finding the names in all of the catalog's calls of `current_setting`, and ending sessions until a new one showed the
same value. The scan [failed every fetch](many-views-fail-pooled-fetches.md) in a large database. The guess [ended healthy
sessions](pooler-sessions-killed-for-unused-setting.md), and [could still be fooled](twice-removed-default-kept.md). Ending the sessions
from before a removal that the source had witnessed left the other removals open.

**Cost.** After a removal, the pooler's sessions that have the setting are replaced.

**Test.** `DefaultsTest.aPooledSessionLosesARemovedSettingOfTheApps`, `soDoesOneThatWasOnlyAssignedIt` and
`soDoesOneThatIsOlderThanTheSource`.
