# Debezium's probes failed behind a pooler

**Found by** a model-run test of the feeds. 100 unchanged keys cost over 1,000 fetches in 40 s.

**Cause.** The driver named each statement at its fifth use, and the pooler gave those names to other clients.

**Fix.** The probes' connections name no statement.

**Cost.** PostgreSQL plans each look anew, as it does for a change table.

**Test.** `ProbeTableTest.probesLeaveNoPreparedStatementInAPoolersSession`.
