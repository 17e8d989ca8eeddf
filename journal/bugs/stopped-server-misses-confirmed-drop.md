# `drop` overlooked a stopped server that had no peers

**Found by** an independent, model-run test, during a rolling restart. The command exited with 0, and the server came back with 100 of 100 dropped values.

**Cause.** A controller forgot a server that stopped cleanly. With no `--peer-listen`, nothing told that server later.

**Fix.** A controller remembers such a server for an hour, as long as its shared memory lasts, and `drop` names it and fails. Replaying the drop at its return was rejected, since a controller keeps nothing through a crash. For that reason too, a controller that started after the server stopped still overlooks it.

**Cost.** `drop` exits with 1 for an hour after such a server is removed for good.

**Test.** `QuestionsTest.aDropFailsWhileAServerWithNoPeersIsAway`.
