# Another pooler client's SET LOCAL turns a null into an empty string

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 100 of 100 keys "not found", from a query with `coalesce(current_setting('shop.tier', true), 'standard')` and no feed.

**Cause.** Once a session has been assigned a name of the app's own, PostgreSQL keeps it with an empty string. Neither a rollback nor `RESET
ALL` brings null back.

**Open.** Only a new session gives null, and the app's own queries through that pooler get the empty string too. Ending each such session
would go on for as long as any client uses `SET LOCAL`, and [a guess of that kind](pooler-keeps-removed-default.md) did harm. Refusing would
fail the queries that use `nullif`, which are right. A default for the name avoids it.

**Test.** `DefaultsTest.anotherClientsSettingOfTheAppsLeavesNoTrace`, which is expected to fail.
