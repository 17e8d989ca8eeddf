# A server that had stopped cleanly served dropped keys

**Found by** an independent, model-run check of clients' records: 37 answers, up to 30 s after their confirmed drops.

**Showed.** One server stopped cleanly. The others confirmed drops, and then crashed. The first came back before them, met no peer, and served its kept cache.

**Cause.** A clean stop cleared the roll of peers, so the next process waited for nobody. But what a server misses while it is away does not depend on how it left.

**Fix.** A stop leaves the roll, as a crash does. That also mended a server that was away for a verdict whose hearers all lost their caches.

**Cost.** A server that restarts cleanly serves its kept entries only once a peer that lived on has answered, or all its peers have. If none does within a minute, or they have lost their caches, it gives its entries up.

**Test.** `FleetCrashTest.aServerThatStoppedCleanlyWaitsForItsPeersToo`. `ImmutableTest` expected hits from a restarted server that never rejoined its cell, and now joins it.
