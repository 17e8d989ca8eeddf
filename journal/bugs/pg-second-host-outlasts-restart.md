# A short restart failed lookups for 10 s

**Found by** an independent, model-run test of leads from reading the code.

**Showed as** "this PostgreSQL is a standby" for 9 s after the primary was back, when the URL listed both.

**Cause.** The driver remembers a failed host for `hostRecheckSeconds`.

**Fix.** [Each host is tried alone](silent-first-host-fails-new-primary.md), so the driver's memory plays no part.

**Tried and failed.** Setting that option to 0, which made every login wait for a silent host. The first test also passed without a fix: the
test kit connects through the same driver, which then forgot the failure.

**Cost.** See there.

**Test.** `HostsTest`.
