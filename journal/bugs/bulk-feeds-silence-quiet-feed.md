# Bulk loads in hundreds of backends silenced a quiet backend's feed

**Found by** the project itself, as a known limit.

**Showed as** a quiet backend's 200 hot keys being fetched 607 and 1,008 times in 25 s, on three cores, while 200 other feeds had a backlog. No lookup failed, since that backend could take the load.

**Cause.** One thread reads all the feeds. Once an answer waited over 400 ms for it, its request was repeated, and the same 8,192 keys were read again. Three answers in five were such repeats, and the quiet feed waited behind them all.

**Fix.** A feed that has said that it has more is not asked again for 2 s while a request is open. Repeats fell to one answer in twenty, and the hot keys were fetched once: 205 fetches in each of two runs.

**Open.** The first wave of answers still costs that one fetch. With fewer cores or more backends, one answer for each feed takes longer than a lease, and the quiet backend loses its hits until the loads end.
Letting only a few feeds catch up at a time would cure that, and is untried.

**Cost.** If a request is lost while a server is behind, that backend's hits can stop for about 2 s.

**Test.** `BulkFeedsTest.aQuietBackendKeepsItsHits`. `aQuietBackendKeepsItsHitsOnAServerThatIsShortOfCores` is expected to fail.
