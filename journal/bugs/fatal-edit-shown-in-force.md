# Edits that no server could start from were shown as in force

**Found by** an independent, model-run test of the operator's tools.

**Showed as** `tailblame_file_in_force` at 1 after `cache: 3200GB`, after removing relays that a feed needed, and after renaming the server's cell. A right edit, which added relays and a backend that needs one, was refused.

**Cause.** An edit got only the checks for what acts at once, and its feeds were judged by the relays of the file at the start.

**Fix.** One method holds the start's checks of the file against the flags, and each edit is given to it. Feeds are judged by the edited file. TLS files are still read only at a start or an edit.

**Cost.** None.

**Test.** `OperationsTest.anEditThatTheNextStartWouldRefuseIsNotShownAsInForce` and `aBackendThatIsAddedWithItsRelaysIsServedBeforeTheRestart`.
