# A small forward step of the wall clock failed lookups

**Found by** an independent, model-run test of the core. It was never released.

**Showed as** 11 to 22 failed pages at each step of 100 ms, at 100 pages a second.

**Cause.** A step is [taken for a suspend](known-R7-suspend.md). The answers to asks in flight were then thrown away, and every hit became a fetch until the feed's next poll.

**Fix.** Such an answer is used, and is dated no later than its ask. Lookups wait for the feed as they do after a pause, and it is asked at once.

**Cost.** A lookup just after a step waits for the feed, for at most half its deadline. A backend with no feed still has its entries fetched again.

**Test.** `SuspendTest.aWallClockThatIsSetForwardCausesNoFetches` and `aStepOfTheWallClockFailsNoLookupThatIsWaitingForItsHome`. `aHomesAnswerThatWaitedOutTheSuspendIsNoHitAfterIt` guards the dating.
