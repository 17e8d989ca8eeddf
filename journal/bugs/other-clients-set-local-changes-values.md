# Another pooler client's SET LOCAL turns a null into an empty string

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 100 of 100 keys "not found", from a query with `coalesce(current_setting('shop.tier', true), 'standard')` and no feed.

**Cause.** Once a session has been assigned a name of the app's own, PostgreSQL keeps it with an empty string. Neither a rollback nor `RESET
ALL` brings null back.

**Open.** Only a new session gives null, and the app's own queries through that pooler get the empty string too. PostgreSQL lists neither a
session's own settings nor those that a query read, so the cache cannot tell a harmed session from a harmless one. A default for the name
avoids it.

**Tried and failed.** Finding the names in the text of the query and its views, policies and functions, and using no session that had a
value for one and no default. Such sessions were ended once, and after that fetches were refused. It mended this bug and the [removed
defaults](pooler-keeps-removed-default.md), but text cannot say what a query reads, and it is undone. It failed lookups over [a setting that
was not read](unread-setting-fails-pooled-fetches.md), [the query's own](function-own-setting-fails-pooled-fetches.md), [a second SET
LOCAL](second-set-local-bars-pooled-fetches.md), [another table's lock](unread-table-lock-fails-pooled-fetches.md), [hidden
activity](hidden-activity-fails-direct-fetches.md) and [large functions](large-functions-time-out-pooled-fetches.md). Where it missed a
name, it [served a removed default](removed-default-kept-again.md).

**Test.** `DefaultsTest.anotherClientsSettingOfTheAppsLeavesNoTrace`, which is expected to fail.
