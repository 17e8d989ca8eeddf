# A pooler's sessions kept two kinds of removed default

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** old results from `to_tsvector` and `current_setting('app.sale', true)` after `ALTER ROLE ... RESET ALL`, for as long as the
pooler kept its session.

**Cause.** The check for [removed defaults](changed-role-default-serves-old-schema.md) left out the text search configuration. It cannot
cover an app's own settings, which PostgreSQL does not list.

**Fix.** It covers the text search configuration.

**Open.** An app's own setting. To an ordinary user, a value that is left from a removed default looks the same as one from
`postgresql.conf`. Not yet tried: a server that saw the default go could end the sessions that began before. PgBouncer's `RECONNECT` clears
it.

**Cost.** None.

**Test.** `DefaultsTest.theFirstFetchAfterAChangeFollowsIt`. The open part is `aPooledSessionLosesARemovedSettingOfTheApps`, which is
expected to fail.
