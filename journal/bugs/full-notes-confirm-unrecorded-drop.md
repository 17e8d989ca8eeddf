# A drop was confirmed though no note had room for it

**Found by** a model's review of the code, and then shown on real servers: 50 of 60 confirmed drops were undone by a power cut.

**Cause.** The last failed write of the note was ignored, and the sync counted anyway.

**Fix.** While any record is missing, the lineage's own note has no name. That note never grows, so it always fits, and the same sync carries it. A power cut then empties the disk, and peers discard what they kept. We did not reserve room for drops: a reserve can run out too, so this rule is needed anyway.

**Cost.** A power cut while the notes are full loses the disks' values.

**Test.** `QuarantineTest.aDropThatNoNoteHasRoomForIsNotUndone` and `MishapSimulationTest`.
