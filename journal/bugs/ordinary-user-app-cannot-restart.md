# A Spring app on MariaDB started once, and failed at its restart

**Found by** an independent, model-run test of the clients and connectors. The app's user had `ALL` on its database, and no `PROCESS`.

**Cause.** The set-up made a procedure that needs its maker's `PROCESS` right, and did not check that right. The next start called the procedure, and was refused.

**Fix.** The set-up's first statement needs the right. So the first start stops, makes nothing, and prints the SQL for an administrator, as the manual says.

**Test.** `SealSetupTest.aMakerWithoutProcessIsRefusedBeforeAnythingIsMade`.
