# One flush under a longer bound ended pooling

**Found by** an independent, model-run test under strain. A minute after `TB.DROP b:{}*`, the server fetched 312 of 600 keys that its peer had just read. That would have lasted for the whole bound.

**Cause.** After its own drop, a server sent misses past the pool for a whole lease, which may be 24 h.

**Fix.** It does so for about 3 s. Later misses ask the home for evidence from after the drop.

**Also considered.** One second would have weakened reading your own write, since a peer serves the old value for up to 2 s.

**Test.** `ReplacedValuesTest.aServerThatDroppedEverythingSoonAsksItsPeersAgain`.

**Cost.** None.
