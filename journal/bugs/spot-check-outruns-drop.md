# A spot check convicted a feed of a write whose drop was on its way

**Found by** a model-run test of faults in 0.9.0, and again while ten real servers rolled back under drops. The fleet stopped believing the feed for 30 s, and its fetches rose tenfold.

**Cause.** A new value reached a server just before its drop did, and differed from an entry that the feed had renewed. Only the feed could explain such a difference. [The tree](../drop-tree.md) made that likelier, since a drop is now longer on its way.

**Fix.** A drop of the key also explains it.

**Cost.** A feed is never caught by a write that is dropped too. No old value is served for such a write.

**Test.** `SpotCheckTest.aWriteIsNoOmissionIfItsDropWasOnItsWay`.
