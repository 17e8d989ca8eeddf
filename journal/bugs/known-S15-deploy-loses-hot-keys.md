# A rolling deploy loses large hot keys

**Found by** the [audit](../audit.md)'s `ENTRIES_KEPT`, and traced by an independent, model-run check of clients' records.

**Showed as** 26 to 50 hits of 50 hot keys of 6 KB after a deploy, in full caches of small values.

**Cause.** The store's time advances only with writes, and a key records at most 15 uses in a round. With few misses, a large hot key ranks
with small entries that are used far less. A handover then writes thousands of those, which push it out.

**Open.** [Six changes to the handover](../spares.md) have failed. Not yet tried: advancing rounds on hits, not counting a handover's writes
as time, and letting a leaver's entries displace only what was unused in the last round. [Entries that were read during a
handover](handover-skips-keys-in-use.md) were a second cause of loss, which is fixed.

**Test.** `DeployTest.largeHotKeysOutlastARollingDeploy`, which is expected to fail.
