# A gateway that lacked a backend stopped its drops

**Found by** an independent, model-run test of cells and zones under faults. Where only some servers had a backend, another zone served 50 to 100 of 200 dropped values, in 16 of 16 rounds.

**Cause.** The gateway ignored drops for a backend that it lacked. It still answered pings, so no other gateway was tried.

**Fix.** Every server keeps and passes on every drop, whatever its backends: see [the drop log](../drop-log.md). Verdicts had the same flaw, and such a gateway now sends them on.

**Test.** `DropDeliveryTest.aGatewayThatLacksTheBackendPassesDropsOn` and `MissedVerdictTest.aVerdictPassesThroughGatewaysThatLackTheBackend`.

**Cost.** Those drops take room in the gateway's log.
