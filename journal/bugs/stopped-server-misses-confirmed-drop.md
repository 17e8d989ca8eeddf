# `drop` overlooked a stopped server that had no peers

**Found by** an independent, model-run test, during a rolling restart. The command exited with 0, and the server came back with 100 of 100 dropped values.

**Cause.** A controller forgot a server that stopped cleanly. With no `--peer-listen`, nothing told that server later.

**Fix.** A controller remembers such a server for an hour, as long as its shared memory lasts, and `drop` names it and fails. Replaying the drop at its return was rejected, since a controller keeps nothing through a crash. For that reason too, a controller that started after the server stopped still overlooks it.

**Cost.** `drop` exits with 1 for an hour after such a server is removed for good.

**Test.** `QuestionsTest.aDropFailsWhileAServerWithNoPeersIsAway`.

## A controller that started later

Such a controller cannot name the server, so it now repeats its drops to any server with no peers that links (`MissedDrops`). That also mends the servers that `drop` did name.

| option | verdict |
| --- | --- |
| Running servers keep the list of such servers for the next controller | Rejected on paper. The list is lost when the whole fleet stops, which is the likeliest way to get here. |
| A returning server discards its cache unless its controller is the process that it left | Rejected on paper. It would empty every disk at each power cut, and make a start wait for a controller. |
| **Repeat the drops** | Kept, though we had rejected it. The drop is now lost only if the controller restarts both before and after it. |

An independent, model-run test found the same bug in a fleet that was moving to a new controller, where two servers of three kept 50 of 50 dropped values. None does now once it has moved, but `drop` still exits with 0 while they have yet to.

**Left.** That case, and the moment between the server's start and its link to the controller. A controller would need a disk to close the first.

**Cost.** A controller keeps its last 256 drops. A server that has missed an earlier one loses that backend's entries.

**Tests.** `QuestionsTest.aServerWithNoPeersHearsOfADropThatWasMadeBeforeItsControllerKnewOfIt` and `MissedDropsTest`. `aServerWithNoPeersHearsOfADropThoughItsControllerHasRestartedSince` is expected to fail. The test that they replace wanted `drop` to fail, and these look at the value.
