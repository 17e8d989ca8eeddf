# The database's order of dates was ignored

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** `'01/02/2027'` being read month first on direct connections, although the database's default was `DMY`. Through PgBouncer no
value was ever renewed.

**Cause.** The driver sends `DateStyle=ISO` as it logs in, which outranks the defaults of the role and the database. A pooled fetch reset
the session and got the true default, so it never matched the relay.

**Fix.** [`Settings`](changed-role-default-serves-old-schema.md) assigns the default and then `ISO`, which keeps its order, on every path.
An order in the URL's `options` still wins.

**Cost.** None of its own.

**Test.** `DefaultsTest.theDatabasesOrderOfDatesHoldsOnEveryPathAndIsRenewed`.
