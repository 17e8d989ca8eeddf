# A new server kept and spread values from a peer that missed a verdict

**Found by** an independent, model-run test of drops and spot checks.

**Showed as** 200 of 200 old values on both remaining servers, 8 s after they met. One server was cut off for a whole verdict, and was replaced before the cut healed. It handed its entries over.

**Cause.** `FeedJudge.hear` ignores a verdict that ended before this server began to read the feed. That overlooked values taken from peers.

**Fix.** A server notes which processes gave it stored values. If there has been a verdict, and one of those leaves with no sign that it knew, the fleet stops believing the feed for 5 s. The first fix did this only on new servers, which missed a returning server that hands out values and crashes before it hears.

**Also considered.** Doing so if any value had come from a peer. A new server under load often takes a value before it hears, so every deploy after a verdict would end the backend's entries.

**Cost.** A needless 5 s of disbelief, if a peer stops between giving a server a value and telling it of an old verdict.

**Tests.** `MissedVerdictTest.theSuccessorOfAServerThatMissedAVerdictGivesUpWhatItWasHanded` and `whatItHandsOutIsGivenUpThoughItCrashesBeforeItHears`. `newServersThatTakeValuesBeforeTheyHearOfAnOldVerdictStartNoOther` and `aDeployUnderLoadAfterAVerdictStartsNoOther` guard deploys.
