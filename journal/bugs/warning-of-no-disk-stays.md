# The warning of no disk outlived the edit that mended it

**Found by** an independent, model-run test, on one fleet.

**Showed as** "has no disk" in `status` after `disk` had been taken out of the fleet file, until that server restarted.

**Cause.** The server decided once, at its start.

**Fix.** It goes by the file that is in force. A server that started with no `disk` in the file still does not warn when an edit adds one, since that edit is meant for its next start.

**Cost.** None.

**Test.** `QuestionsTest.theWarningOfNoDiskEndsWhenTheFleetFileGivesNone`.
