# A server's own trouble was put down to backends, or not shown

**Found by** a model-run test of the dashboard.

**Showed as** three faults. An unwritable disk gave five backends' names, and a later blip on more servers replaced it on the timeline. A server with no disk in a fleet with disks gave no warning. Nor did a controller show pages that named an unknown kind.

**Cause.** A report has conditions only by backend, and the controller kept one reason for each, with no server's name. The other two were never reported.

**Fix.** Four conditions are now known to be a server's: a failing disk, no disk, unreached peers and an unknown kind. The controller keeps up to ten servers' reasons for each, and each server and reason has its own entry on the timeline.

**Cost.** None on the wire, since 0.9.0 skips conditions that it does not know. A server with no backend has nothing to mark.

**Test.** `LogsTest.aDisksFaultNamesItsServerAndIsNotReplacedByOtherTrouble`, `QuestionsTest.aControllerNamesAServerThatHasNoDiskInAFleetWithDisks` and `aControllerShowsPagesThatNameAnUnknownKind`.
