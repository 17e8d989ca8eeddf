# A rolling deploy loses large hot keys

**Found by** the [audit](../audit.md)'s `ENTRIES_KEPT`, and traced by an independent, model-run check of clients' records.

**Showed as** 26 to 50 hits of 50 hot keys of 6 KB after a deploy, in full caches of small values.

**Cause.** A handover's entries were stored like any miss. A log of evictions in the audit showed 40 of 42 hot entries going to make room for them. Nearly all were copies, which give way to any home entry once they are over their part of the cache, though these
were about ten times as hot as the coldest home entry. The thousands of writes also aged everything, since the store's time is its writes. And a key records at most 15 uses in a round, so a large hot key can rank with small cold ones.

**Fix.** Entries that are handed over age nothing. They displace no entry that was used in this round, and no copy that is hotter than the coldest home entry. If there is no room for one, a copy of it stays.
[Entries that were read during a handover](handover-skips-keys-in-use.md) were a second cause of loss.

**Tried and failed.** [Six changes to the handover](../spares.md). Sparing entries in use was not enough alone: a hot copy was lost when no room could be made for it as a home entry. Advancing rounds on hits was not tried, since it would change what every loaded cache keeps.

**Open.** The full audit with seed 9203 still broke `ENTRIES_KEPT` in 2 cases of 16: the smallest server hit 39 and 43 of 50 hot keys, and none was fetched again. Three shorter runs on three cores broke
none, one of them by no margin. What evicts those copies was not traced, and no test shows it. Ordinary misses still displace copies that are over their part of the cache, which may be the cause.

**Cost.** An heir whose coldest entries are all in use takes fewer of a leaver's.

**Test.** `DeployTest.largeHotKeysOutlastARollingDeploy`.
