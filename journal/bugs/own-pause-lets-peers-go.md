# A server's own pause made it let its peers go

**Found by** a model's reading of the code, before any release had it.

**Showed as** a dropped value served from disk, in simulation. A server that was cut off from its peer woke from a pause of 10 minutes, and lost power. The peer then confirmed a drop, and the first server returned without waiting for it.

**Cause.** A peer's silence was timed by the clock, which runs on through a pause.

**Fix.** The roll counts its server's ticks. A server that has lost [its lease](../letting-go.md) lets nobody go until it has its proof.

**Test.** `QuarantineTest.aServersOwnPauseLetsNoPeerGo`.
