# An overloaded sidecar refuses a page's hits with its misses

**Found by** a model-run review of the tests. 0.6.0 gave the excess pages their hits. That tier was removed for 0.7.0, with its checks.

**Open.** The checks are back, and are expected to fail: `AdmissionQueueTest.shortStallsCostNoPageItsHits` and `atThreeTimesCapacityTheExcessGetsItsHits`.

No fix has been tried since. The tier took the time that whole pages needed, and [removing it](../processor-gate.md) gave over half of the gain in pages served past capacity.
A fix must find the hits at much less cost.
