# While bounds differed, a home handed out dropped values

**Found by** an independent, model-run test of the operator's tools. An edit of `max_staleness` had reached only some servers. A third server gave 59 of 200 dropped values, after 5 s and after 10 s.

**Cause.** The home moved the entry's date back by its own bound, which still met the asker's longer bound.

**Fix.** Now [a replaced value is marked as replaced](longer-bound-revives-drops.md), whoever asks. A miss also demands evidence from after the drops that it has heard from peers.

**Test.** `ReplacedValuesTest.aRaisedBoundRevivesNoDroppedValue`.

**Cost.** None.
