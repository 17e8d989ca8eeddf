# Drops waited behind large values

**Found by** an independent, model-run test of limits. On a full link, 641 of 30,177 reads got a value whose drop was over 2 s old.

**Cause.** Drops shared both of two peers' sockets with values, and nothing can pass what is in a kernel buffer.

**Fix.** Two servers that have exchanged 64 KB open [a third link](../drop-travel.md#keeping-clear-of-values), for drops and verdicts alone.

**Cost.** One more socket for each such pair.

**Test.** `SharedLinkTest.dropsAreAcknowledgedWhileValuesBlockBothOtherLinks`.
