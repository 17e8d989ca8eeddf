# A reloaded order of dates was ignored by open connections

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 100 of 100 keys keeping the old order after `DateStyle` was changed in `postgresql.conf`.

**Cause.** The driver [sets `DateStyle` as it logs in](datestyle-default-ignored.md), which fixes the order for that session.

**Fix.** The logins that [look for a new primary](known-R6-old-primary.md) also read `DateStyle`, and a connection that differs is replaced.
A fetch that finds that the server has reloaded its files waits for such a look. If the look fails, the open connection goes on.

**Cost.** One login for each connection after a reload.

**Test.** `DefaultsTest.aReloadedOrderOfDatesReachesAnOpenConnection` and `aReloadedOrderOfDatesEndsWhatTheFeedWasRenewing`.
