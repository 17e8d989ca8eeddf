# After a failed move, every drop took 2 s

**Found by** a model-run test of pages over HTTP.

**Showed as** 10 of 10 drops took 2 s, and 415 pages failed behind them, long after the balancer had recovered.

**Cause.** `Departure` remembered for ever that it had sent `MOVING`.

**Fix.** That lasts for the notification's 5 s, and the client is then asked again.

**Cost.** None known.

**Test.** `BalancedTierTest.aClientThatFailsToMoveHasItsDropsAnsweredAtOnceAndIsAskedAgain`.
