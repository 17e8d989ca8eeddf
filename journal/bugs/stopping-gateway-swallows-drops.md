# A gateway that was stopping swallowed another zone's drops

**Found by** an independent, model-run check of clients' records. After a clean restart under about 1,000 drops a second, a server served 3 to 15 dropped values. It was never released.

**Cause.** A closed pool had no backends, and still answered for drops, as a gateway that lacks a backend does.

**Fix.** A closed pool answers nothing about drops. A kept cache also says itself how far it has heard [the drop log](../drop-log.md), so no earlier answer counts.

**Test.** `DropDeliveryTest.aGatewayThatHasLeftItsCellIsToldAfterItsRestart`.

**Cost.** None.
