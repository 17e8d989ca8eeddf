# A server's policy goes back with an old disk

**Found by** a review, and shown by an independent, model-run test of the controllers and the allocator.

**Showed as** a server that ran policy 3, and policy 1 after a restart on an old copy of its state directory.

**Cause.** It starts on what it finds, and was ready before any controller had answered.

**Fix.** It is now ready only once it runs what the first controller to answer wants, or has waited 2 s. No lookup waits.

**Open.** With no controller, it still goes back. Alone, no fix is possible: a server that last ran policy 1, and one that ran policy 3 and
was given the first one's disk, see the same bytes and hear nobody, and both must serve. Where it has peers it could ask them, which was not
built.

**Cost.** A server whose controllers are all down is ready 2 s later.

**Test.** `FleetTest.aServerWithNoSavedPolicyIsReadyOnlyOnceItRunsTheControllers`. The open part is
`aPolicyDoesNotGoBackWithAnOldDiskWhileNoControllerAnswers`, which is expected to fail.
