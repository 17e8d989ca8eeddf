# A log that had wrapped forgot its drops

**Found by** a model-run test of the disk. After a confirmed drop of `{}*` and a power cut, every server gave about 190 of 600 old values. Two siblings had the same cause: `removed-backend-loses-durable-drop` (195 of 600) and `wrapped-log-forgets-verdict` (17 of 60).

**Cause.** When the log freed a region, it deleted the notes of every shelf with no values and no caller. At a start no shelf has a caller yet. Those notes held drops and verdicts, and the disk's lineage went on as if it had them.

**Fix.** The disk never deletes a note. The drops of a backend that is not open move to a note of the whole server, and only then is their old note freed.

**Cost.** None that we could measure.

**Test.** `DiskTest.theNotesOfAShelfThatNobodyAsksForOutlastALapOfTheLog`, `QuarantineTest.theDropsOfARemovedBackendOutliveALapOfTheLogAndAPowerCut` and `MishapSimulationTest`.
