# A paused gateway held drops up past their 2 s

**Found by** an independent, model-run test of cells and zones under faults. Healthy servers gave dropped values to lookups sent up to 2.22 s after the drop, in 5 of 21 rounds.

**Cause.** Drops went only to the gateway in use. With no misses to that zone, its silence was noticed after 2 s.

**Fix.** Every gateway is offered [the drop log](../drop-log.md) within 250 ms.

**Also considered.** The first fix sent overdue drops to every gateway, and each imported them again. That remains for cells of 0.7.0.

**Test.** `DropDeliveryTest.noOneGatewayHoldsDropsUp`.

**Cost.** Offers go to up to four gateways of each cell.
