# Fetches went on with a role's old defaults

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** every key still being read from the old schema 10 s after `ALTER ROLE ... SET search_path`, and through PgBouncer for as long
as it was watched.

**Cause.** A session takes its defaults as it starts. A fetch noticed the change, but returned its rows all the same, and only the
connection's next use replaced it. Behind a pooler a new connection gets an old session.

**Fix.** `Settings` reads the defaults from the catalog and assigns them, in each transaction if there is a pooler. Every transaction reads
the defaults again. If they differ, or its state does, its rows are thrown away and it runs again on a new connection; so does one that
failed. A default that was removed cannot be undone, since an ordinary user cannot read the server's own value, so that pooled session ends
itself and the pooler opens another.

**Cost.** One more catalog read in each fetch, [measured with the planning](fresh-read-misses-write-behind-immutable.md). A pooler loses its
old sessions when a default is removed. An app's own settings [came later](pooler-keeps-removed-default.md).

**Test.** `DefaultsTest`.
