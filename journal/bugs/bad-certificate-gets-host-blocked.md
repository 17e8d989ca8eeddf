# A bad certificate got the app's machine blocked by MySQL

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** After 20 s of an untrusted certificate, the app's own logins got error 1129.

**Cause.** Each login broke a handshake, many times a second.

**Fix.** `LoginGate` spaces logins ever wider while handshakes break.

**Test.** `LoginGateTest.anHourOfFailingTlsBreaksFewHandshakes`.

**Cost and limits.** Recovery can take a quarter as long again as the fault. The gate is per process, so several processes on a machine can still reach 100.
