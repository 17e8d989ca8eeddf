# A pooler's sessions kept two kinds of removed default

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** old results from `to_tsvector` and `current_setting('app.sale', true)` after `ALTER ROLE ... RESET ALL`, for as long as the
pooler kept its session.

**Cause.** The check for [removed defaults](changed-role-default-serves-old-schema.md) left out the text search configuration. It cannot
cover an app's own settings, which PostgreSQL does not list.

**Fix.** It covers the text search configuration. A source that sees an app's own default go ends each pooled session that began before.

**Open.** A removal that this source did not see, since it started later or made no fetch while the default stood. To an ordinary user, the
value that is left looks the same as one from `postgresql.conf`. PgBouncer's `RECONNECT` clears it.

**Tried and failed.** Finding the names in the catalog's calls of `current_setting`, and ending sessions until a new one showed the same
value. The scan [failed every fetch](many-views-fail-pooled-fetches.md) in a large database. The guess [ended healthy
sessions](pooler-sessions-killed-for-unused-setting.md), and [could still be fooled](twice-removed-default-kept.md). Both are deleted.
So is [a narrower scan](other-clients-set-local-changes-values.md).

**Cost.** After such a removal each source replaces the pooler's older sessions once, and its fetches read their session's start time.

**Test.** `DefaultsTest.aPooledSessionLosesARemovedSettingOfTheApps` and `aPooledSessionLosesARemovedSettingThatItWasOnlyAssigned`.
`aPooledSessionThatIsOlderThanTheSourceLosesARemovedSetting` is expected to fail.
