# Peers handed out values that the feed had replaced long before

**Found by** an independent, model-run test of cells and zones under faults. Under `max_staleness`, a relay was killed or a server paused for 1.2 s. Then 129 of 200 lookups got values that the feed had named 12 s earlier. Two other tests found it too.

**Cause.** A server whose feed was silent asked under the whole bound. The home checked only that age, though it knew that its entry was replaced.

**Fix.** Now [a replaced value is marked as replaced](longer-bound-revives-drops.md). A miss in the dark also demands evidence from after the last change of its key that its server heard.

**Also considered.** Checking only in `PeerServer.answerFromStore` would have left held lookups, refreshes and replicas with the same flaw.

**Test.** `ReplacedValuesTest.aServerWhoseFeedFallsSilentGetsNoReplacedValueFromItsHome`.

**Cost.** Those lookups now cost a fetch.
