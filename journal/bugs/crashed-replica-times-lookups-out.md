# A replica that crashed behind a proxy timed lookups out

**Found by** an independent, model-run test of faults that other projects have reported.

**How it showed.** Between 10 and 25 lookups failed at each crash.

**Cause.** The replica was chosen for 400 ms more, and those batches waited for logins that the proxy held.

**Fix.** A broken connection ends the choice of that replica at once.

**Test.** `ReadReplicaTest.aReplicaWhoseConnectionHasBrokenIsAtOnceSentNothing`.

**Cost and limits.** None. A batch that is already waiting for a login still waits.
