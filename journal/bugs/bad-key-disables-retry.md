# One refused server failed good keys on the others

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 200 of 1,665 pages on healthy servers failing with "cannot connect", while one key in 200 had an error.

Its cause, fix and test are those of [bad-key-shuts-retries](bad-key-shuts-retries.md).
