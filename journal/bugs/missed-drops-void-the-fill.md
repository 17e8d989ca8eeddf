# A server that had missed too many drops lost what it then pulled from its peers

**Found by** an independent, model-run test of the core and the cluster. It was never released.

**Showed as** all 9,802 of a server's unchanged keys being fetched again, after a clean restart during 40,000 drops of other keys.

**Cause.** Such a server renews nothing with evidence from before a second later. Its fill began within that second.

**Fix.** The fill waits until half a second into each feed's present run, whatever began that.

**Cost.** Such a server is ready about a second later.

**Test.** `DropNewsTest.aServerThatMissedTooManyDropsIsFilledAgain`.
