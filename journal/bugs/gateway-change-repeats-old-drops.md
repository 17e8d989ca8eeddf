# Each change of gateway repeated old drops in a half-upgraded zone

**Found by** an independent, model-run test of [the drop log](../drop-log.md), before its release. Each short pause of the newer gateway made the fleet fetch all 200 unchanged keys again.

**Cause.** What a cell had heard in 0.7.0's format was forgotten whenever a newer gateway took over.

**Fix.** It is remembered.

**Test.** `DropDeliveryTest.changingBetweenGatewaysOfTwoFormatsDoesNotRepeatAFlushEachTime`.

**Cost.** A drop that went by the newer gateway is still made once more, when an older gateway takes over.
