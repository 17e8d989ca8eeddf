# A loop counted as late for good once its pages had stopped

**Found by** a model-written review of the code. It was not shown on real processes.

**Cause.** Only pages started the gate's probes. A server that stalls fails `/ready` and loses its pages, but is still a home. Its last lateness then stood for ever, and at over 4 ms it started no price at an overloaded backend.

**Fix.** Probes go on while the mean lateness is over 3 ms. Forgetting an old sample would have been simpler, but a loop that is still late would then take its own delay for a backend's queue.

**Cost.** A timer every 6 ms on such a loop.

**Test.** `ProcessorGateTest.aLoopThatHasLostItsPagesCountsAsLateOnlyUntilItIsPromptAgain`.
