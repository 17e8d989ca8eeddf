# An upgraded fleet kept what the older release had cached wrongly

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 207 of 300 reads wrong, 25 s after a fault and with every process upgraded.

**Cause.** A peer's position was taken as proof, whatever its release. So any value that a fixed bug had spoilt could be handed over and renewed for good.

**Fix.** A value from a peer of an older release is doubtful.

**Cost.** A rolling upgrade fetches each key once more. Until a key's home is upgraded, upgraded servers ask that home for the key every second or two.

**Test.** `AskTest.aValueFromAPeerOfAnOlderReleaseIsDoubted`.
