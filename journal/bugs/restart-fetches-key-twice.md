# A restarted server fetched keys that its backend was still at work on

**Found by** an independent, model-run test, with `fetch_lifetime: 30s`. After a crash, 10 of 10 keys had two fetches at the service at once.

**Cause.** Flights were known only on the heap.

**Fix.** `FetchLog` notes each key in shared memory before it is sent, and again when it ends. The next process bars those keys for what is left of their lifetimes, and they keep their places under `max_fetches`. A clean stop does the same.

| option | why not |
| --- | --- |
| Fetch nothing for one lifetime after a restart | A lone server would be down for that long. |
| Note the flights at each tick | It misses those sent since the tick. |
| Note only the sends | Keys that had just been answered, which are the hot ones, would be barred in vain. |
| Count the lifetime from the restart | A server that was down for an hour would still bar its keys. So the wall clock takes the time between off, and can never add to it. |

Release 0.9.0 frees the note's bytes but leaves its word. So a note of fetches that fails its checksum is cleared, and costs no entry.

**Cost.** Two short writes to shared memory for each fetch. On a server with no peer, the keys that were in flight fail until their lifetimes end. With the default lifetime, that is mostly over before the server is back.

**Left.** A server that lost its shared memory cannot know. Nor is the note kept while the notes have no room, for the old source's fetches in the one deadline after an edit, or across a wall clock that is set forward. [The last two have tests](edits-and-clocks-lose-outstanding-fetches.md).

**A slow request has no fix.** The same test held each first request for 0.8 s, and the service then used its whole time. A request that is held up and one that is lost send the same nothing, for as long as the network likes. So any finite allowance, now 250 ms, can be passed, and with none the key would fail for ever. An absolute deadline in the request would help only a service that read it and shared our clock.

**Tests.** `OrphanedFetchTest`, `FetchLogTest`, and `KeptStoreTest.aNoteOfFetchesWhoseBytesTheLastReleaseFreedCostsNoEntry`.
