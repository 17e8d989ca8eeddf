# A pooler's sessions kept two kinds of removed default

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** old results from `to_tsvector` and `current_setting('app.sale', true)` after `ALTER ROLE ... RESET ALL`, for as long as the
pooler kept its session.

**Cause.** The check for [removed defaults](changed-role-default-serves-old-schema.md) left out the text search configuration. It cannot
cover an app's own settings, which PostgreSQL does not list.

**Fix.** It covers the text search configuration. For an app's own settings, `AppSettings` gathers names from the defaults that it has seen,
and from calls of `current_setting` in the query, policies, functions and the views of the schemas in reach. A pooled session with a value
that no default accounts for is ended, until one that began later shows the same value to be the server's own.

**Open.** A name that is worked out at run time, and whose default went before the server started. PostgreSQL has no way to list such
settings, and only ending every older session at each start would clear them.

**Cost.** One scan of those catalogs when a pooled source starts, or the defaults change. Where `postgresql.conf` sets such a name, a
starting server ends the older sessions that it meets.

**Test.** `DefaultsTest.aPooledSessionLosesARemovedSettingOfTheApps` and the tests after it. `norOneWhoseNameIsWorkedOut` is expected to
fail.
