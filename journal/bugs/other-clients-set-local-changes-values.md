# Another pooler client's SET LOCAL turned a null into an empty string

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 100 of 100 keys "not found", from a query with `coalesce(current_setting('shop.tier', true), 'standard')` and no feed.

**Cause.** Once a session has been assigned a name of the app's own, PostgreSQL keeps it with an empty string. Neither a rollback nor `RESET
ALL` brings null back. A removed default stays too. The source knew only of removals that it had witnessed.

**Fix.** Each pooled transaction shows for itself whether its session is fit. It looks up the dotted names that are quoted in the query, or
in its views, policies and functions. If one has a value and no default, the rows are thrown away. History now only decides what
happens next: sessions from before the first such find are ended, and a newer one gets a refusal that names the default to set. That starts
afresh when PostgreSQL restarts, fails over, or counts a change to its defaults.

**Open.** A name that is put together as the query runs, and was never seen with a default. PostgreSQL lists neither a session's own
settings nor those that a query read, so such a session looks like a new one. Nor is a name heeded for up to 10 s after DDL adds it.

**Tried and failed.** Reading those texts in every batch: 10 ms for a function of 7 KB, and 170 ms for thirty of them.

**Cost.** About 1.4 ms of the database's time for each pooled batch (version 15, one run), and those texts every 10 s on each connection. A pooled query that reads a setting
with no default is refused if clients keep setting it, even where an empty string would do no harm, since only `nullif` shows that. So is
one that reads a value from `postgresql.conf`: to an ordinary user, that looks just like a removed default.

**Test.** `LeftoversTest`, where `soIsOneInWhichAnotherClientSetSuchAName` is expected to fail, and
`DefaultsTest.anotherClientsSettingOfTheAppsLeavesNoTrace`.
