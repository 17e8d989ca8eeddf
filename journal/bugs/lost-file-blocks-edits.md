# A refused certificate, or a lost secret file, held up every edit

**Found by** an independent, model-run test of the operator's tools. It was never released.

**Showed as** an edit of another field that was ignored, though the process was running well on the certificate or password that it had read before.

**Cause.** Since [each check reads those files](lost-secret-file-passes-check.md), a failure to read one refused the whole edit.

**Fix.** If the process already follows those files, the edit uses their last good value. The log, `status` and `tailblame_file_in_force` still say that the next start will fail. Certificates and secrets now share that one path, `Field.follow`.

**Cost.** None.

**Test.** `FleetWatcherTest.aLostFileIsNamedAndHoldsUpNoOtherEdit`.
