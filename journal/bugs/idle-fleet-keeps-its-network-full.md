# An idle fleet kept its network full

**Found by** an independent, model-run test of limits.

**Showed as** 60 idle servers that used 10.9 of 12 Mbit/s for good, after one zone had been paused for 22 s. They had used 1.3 before.

**Cause.** A slow pong brought the next ping at once, and each peer that was not prompt was pinged on each turn. So the queue that made pongs slow never drained.

**Fix.** Pings come from [a fixed budget](../upkeep.md), which shrinks while pongs are late, and a slow peer's pings back off.

**Cost.** A peer that has been slow for long is asked again up to 2 s after it recovers.

**Tests.** `NeedlessTrafficTest.idleServersSendLittleMoreWhenTheirNetworkQueues` and `PingsTest`.
