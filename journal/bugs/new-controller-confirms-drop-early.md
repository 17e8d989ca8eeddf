# A controller that had just started confirmed a drop for part of the fleet

**Found by** an independent, model-run test of the commands, which sent its drop again until it succeeded. Two or three servers of four had heard.

**Cause.** The controller took the servers that had dialled it so far for the whole fleet.

**Fix.** A drop waits up to 3.5 s until the controller has finished listening, and fails if it has not.

**Cost.** That wait, after a controller starts.

**Test.** `QuestionsTest.aControllerThatHasJustStartedConfirmsNoDropUntilItKnowsTheFleet`.
