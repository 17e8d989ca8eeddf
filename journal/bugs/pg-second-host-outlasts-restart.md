# A short restart failed lookups for 10 s

**Found by** an independent, model-run test of leads from reading the code.

**Showed as** "this PostgreSQL is a standby" for 9 s after the primary was back, when the URL listed both.

**Cause.** The driver remembers a failed host for `hostRecheckSeconds`.

**Fix.** That is fixed at 0.

**Tried and failed.** The first test passed without the fix: the test kit connects through the same driver, which then forgot the failure.

**Cost.** Each new connection tries a dead host again, which takes 2 s if it is silent.

**Test.** `HostsTest`.
