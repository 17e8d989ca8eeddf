# The login's defaults kept a slot from moving

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** a lasting slot that never moved again under `synchronous_standby_names = '*'`, if the login had a short `statement_timeout` or
a default role. It was never released.

**Cause.** [The slot is then moved by SQL](relay-becomes-sync-standby.md), which ran with those defaults.

**Fix.** The replication connection sets no timeout and no role, and waits two minutes for a move.

**Cost.** None.

**Test.** `SynchronousStandbyTest.whereAnyNameWouldDoTheSlotMovesAndTheRelayIsNoStandby` has a default role. The timeout has no test.
