# `drop` emptied another fleet

**Found by** an independent, model-run test of the commands. Staging had taken over an address in production's file. The command exited with 0, and production served 100 of 100 old values.

**Cause.** Commands used the file's secret and TLS, but not its name.

**Fix.** Each request names its fleet in a header, and a process of another fleet refuses it. That covers `status` and the other commands too. A process of 0.9.0 does not check.

**Cost.** None.

**Test.** `QuestionsTest.aCommandIsRefusedByAControllerOfAnotherFleet`.
