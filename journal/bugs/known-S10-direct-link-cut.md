# A silent cut of a direct link failed pages of a slow backend

**Found by** an independent, model-run check of clients' requests under faults, from a limit in the journal.

**Showed as** two or three failed pages at each cut, with a hub and a 280 ms backend.

**Cause.** The ask went through the hub and the fetched value went direct. By the time that its loss was noticed, it was too late to fetch again.

**Fix.** A value that took over a fifth of the deadline goes both ways.

**Cost.** Such values, up to 16 KB, are sent twice.

**Test.** `HubTest.aSlowFetchesValueArrivesThoughTheDirectLinkIsCut`.
