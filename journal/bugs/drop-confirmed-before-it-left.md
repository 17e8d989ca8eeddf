# A confirmed drop was lost with its machine

**Found by** a seeded simulation, and listed as a known issue of 0.9.0.

**Cause.** With no disk, `TB.DROP` answered once its frame had been given to the network.

**Fix.** It answers once a peer has acknowledged the drop, in another zone if one is in reach. If live peers are silent for 1 s, it answers `NOTDURABLE`. A server with no live peer still confirms alone, and `invalidate` still waits for nobody.

**Cost.** A round trip: 0.13 ms over loopback. See [the figures](../drop-travel.md#what-it-cost).

**Test.** `DropDeliveryTest.dropsOutliveAMachineThatIsLostAsTheyAreConfirmed`.
