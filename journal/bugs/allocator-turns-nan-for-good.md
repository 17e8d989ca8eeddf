# The allocator's figures turned to NaN hours after a hot key cooled

**Found by** an independent, model-run test of the allocator. Every backend's miss then cost the same.

**Cause.** An empty class's bytes decayed while noise kept its uses positive, so its density overflowed.

**Fix.** `MissCurve` leaves out a class whose mean size is under a millionth of a byte. Nothing yet resets a model that turns NaN in another way. The test is `MissCurveTest.missesStayARatioLongAfterTheLastHotKeyHasCooled`.

**Cost.** None known.
