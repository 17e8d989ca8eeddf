# A new server told a returning server of 0.7.0 nothing

**Found by** an independent, model-run test of [the drop log](../drop-log.md), before its release. The dropping server had gone. The older server served 200 dropped values, and the new server took 103 back.

**Cause.** To spare older servers a repeat at each step of an upgrade, a server told them only of drops from its own time.

**Fix.** Only those that were already serving as it began empty are spared. One of those that was cut off from all earlier holders of a drop is still not told by it, as in 0.7.0.

**Test.** `DropDeliveryTest.aReturningServerOfFormatThreeIsToldByAServerThatIsYoungerThanTheDrops`.

**Cost.** An older server that returns hears the whole log.
