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

**Cost.** A controller keeps its last 256 drops. A server that has missed an earlier one loses that backend's entries.

**Tests.** `QuestionsTest.aServerWithNoPeersHearsOfADropThatWasMadeBeforeItsControllerKnewOfIt` and `MissedDropsTest`. The test that they replace wanted `drop` to fail, and these look at the value.

## A controller that restarted after the drop

The repeat was lost with the controller, and a server also served dropped values between its start and its link.

**Fix.** The servers that heard the drop keep [receipts](../drop-receipts.md), and show them to the next controller. A server with kept entries opens its port only once a controller has answered, or has had 2 s to link.

**Tests.** `QuestionsTest.aServerWithNoPeersHearsOfADropThoughItsControllerHasRestartedSince` and `aServerWithNoPeersGivesItsControllerTimeToAnswerBeforeItServesWhatItKept`.

**Left.** Each has a test that is expected to fail.

| case | why it stays | test |
| --- | --- | --- |
| The controller has restarted, and no server with the receipt has linked. Servers that pool keep no receipts. | The returning server and the controller then hold just what they would if no drop had been made. Discarding would empty such a server's disk at every power cut that takes its controller too. | `MissedDropsTest.aServerHearsOfADropThoughItsControllerHasRestartedAndThoseThatHeardItAreAway` |
| `drop` exits with 0 while a server that the controller has never met is stopped, or still reports to an old controller. That server hears when it links. | Nothing that the controller can reach names that server. Running servers could carry the names of stopped ones through a controller's restart, which we did not build: the value is already mended, and it would not cover a move. | `QuestionsTest.aDropFailsWhileAServerWithNoPeersIsAwayThoughTheControllerHasRestarted`, `aDropFailsWhileAServerWithNoPeersHasYetToMoveToTheNewController` |
