# Losing the relay failed pages at backends with no queue

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** up to 1,895 of 13,300 pages timing out at backends with log-normal latency.

Its cause, fix and test are those of [refill-limit-fails-idle-backend](refill-limit-fails-idle-backend.md).
