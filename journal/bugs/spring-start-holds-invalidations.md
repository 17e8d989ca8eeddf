# A Spring app holds back what it invalidates as it starts

**Found by** a model-run test of deploys. 0.9.0 has it too.

**Showed as** another instance serving an old value for 8.8 s, and then loading 500 of 500 other keys again. If the start failed, the value stayed. The app had `tailblame.name` and no fleet file, and a bean that invalidated a key as it was made.

**Cause.** Spring makes the fleet's bean after the app's own. Until then a drop was only noted as untold, and the join made that a drop of the whole backend.
The name's lock was taken just as late, so an overlapping start had by then deleted the running instance's shared memory.

**Fix.** The app takes its name before it opens its memory, and joins as soon as its cache is made, as one with a fleet file does.
An app that adds its backends long after that is ready without waiting for their keys, which its peers then hand over while it serves.

**Test.** `StopOrderTest.whatABeanInvalidatesAsItIsMadeReachesThePeersAndEndsNoOtherKey`.
