# A zone with an old map told another zone's new servers nothing

**Found by** an independent, model-run test of [the drop log](../drop-log.md), before its release. A zone lost its controller, and the server of another zone was replaced. The new server served all 200 values that the first zone dropped.

**Cause.** Drops were offered to visitors only by a server with no map at all.

**Fix.** They are offered over every link between cells, even to a new server at a gateway's old address.

**Test.** `DropDeliveryTest.aVisitorThatIsNotOnTheMapIsTold`.

**Cost.** Up to twice the offers between cells.
