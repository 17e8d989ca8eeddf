# After a pause, a server missed that a distant standby had been promoted

**Found by** an independent, model-run test of faults that other projects have reported.

**How it showed.** For up to 1.9 s after waking, reads gave a value that had been replaced 10 s before.

**Cause.** A new probe was given 0.5 s, and the probe from before the pause was then believed.

**Fix.** The new probe is given 1.49 s. A host that is slower still counts as unreachable.

**Test.** `LookoutTest.afterAPauseADistantLookIsWaitedFor`.

**Cost and limits.** If a listed host is silent, the first login after a pause takes a second longer.
