# A bulk of drops was late, and emptied healthy peers

**Found by** an independent, model-run test of routing. After 100,000 drops, a peer served dropped values for up to 2.8 s, and then gave up the whole backend.

**Cause.** Frames overtook each other: they switched links under a backlog, and a full frame was sent from whichever thread had filled it. The receiver kept 8 early frames and applied none. By the time it asked again, the sender had forgotten those drops.

**Fix.** Only a link's loop sends its frames, and drops keep to one link. An early frame ends its values at once, and 8 MB of them are held. `TB.DROP` is paced by acknowledgements.

**Cost.** Up to 8 MB of heap during such a burst.

**Test.** `DropLogLimitsTest.aBulkWhoseFirstFramesComeLastEndsItsKeysAndNoOthers`.
