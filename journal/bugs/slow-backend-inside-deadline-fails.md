# Plain reads timed out though the backend always answered inside the deadline

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 118 of 345 reads of one key failing.

Its cause, fix and test are those of [slow-fetch-joined-late](slow-fetch-joined-late.md).
