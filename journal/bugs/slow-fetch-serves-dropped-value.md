# A slow fetch served a value that its server knew was dropped

**Found by** an independent, model-run check of clients' records across zones. With `max_staleness`, no feed and a `fetch_lifetime` of 10 s, lookups got old values 5.5 s after the drop.

**Cause.** Lookups that came after a peer's drop joined the earlier fetch, and took its value under the whole bound.

**Fix.** They have the same [floor](dropped-value-reread-from-replica.md) as any miss, so they wait for a later fetch. The floor never passes what the usual bound demands, or a hot key would queue.

**Test.** `ReplacedValuesTest.aSlowFetchFromBeforeAPeersDropServesNoLaterLookup`.

**Cost.** Such a lookup can time out, if no peer can fetch the key in time.
