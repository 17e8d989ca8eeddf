# A rolling deploy loses large hot keys

**Found by** the [audit](../audit.md)'s `ENTRIES_KEPT`, and traced by an independent, model-run check of clients' records.

**Showed as** 26 to 50 hits of 50 hot keys of 6 KB after a deploy, in full caches of small values.

**Cause.** A handover's entries were stored like any miss. A log of evictions in the audit showed 40 of 42 hot entries going to make room for them. Nearly all were copies, which give way to any home entry once they are over their part of the cache, though these
were about ten times as hot as the coldest home entry. The thousands of writes also aged everything, since the store's time is its writes. And a key records at most 15 uses in a round, so a large hot key can rank with small cold ones.

**Fix.** Entries that are handed over age nothing. They displace no entry that was used in this round, and no copy that is hotter than the coldest home entry. If there is no room for one, a copy of it stays.
[Entries that were read during a handover](handover-skips-keys-in-use.md) were a second cause of loss.

**Tried and failed.** [Six changes to the handover](../spares.md). Sparing entries in use was not enough alone: a hot copy was lost when no room could be made for it as a home entry. Advancing rounds on hits was not tried, since it would change what every loaded cache keeps.

**The rest.** The audit with seed 9203 still lost up to 11 of 50 hot keys on its smallest server. A log of evictions showed ordinary misses taking them. Under load the allocator had given
copies next to no space, and they were spared only while under 1/32 of the cache, which the hot keys alone just passed. Then every eviction fell on them, though they were ten times as hot as the
coldest home entry. Now copies that are in use bear only their part of the evictions. In four deploys of that audit, no server lost more than one hot key.
One still broke `ENTRIES_KEPT`, with 50 hits of 50 and six fetches. The line [also counted background fetches](audit-counts-changed-keys.md) of keys that the audit had changed.

Sparing more of them failed. Up to a tenth of the cache cost up to 6% more fetches in scarce scenarios. With a sixteenth, the load filled that allowance too, and 3 keys were lost.

A copy that is rewritten, or newly let in, still displaces other copies once they are over their part. That cost up to 2 keys a deploy.

**Cost.** An heir whose coldest entries are all in use takes fewer of a leaver's. In four scarce scenarios, fetches rose by up to 2%.

**Test.** `DeployTest.largeHotKeysOutlastARollingDeploy` and `TermsTest.whenTheyAreMoreThanAFewTheyGoAsTheCacheTurnsOverAndNoSooner`.
