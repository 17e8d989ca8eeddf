# A backend that was removed and added again forgot its verdict

**Found by** a model-run test of the operator's tools. A server that had been away then served 60 of 60 values from before the verdict.

**Cause.** The verdict's mark lived only in the open backend and in its proof.

**Fix.** Each server keeps the latest verdict on every feed in a note of its own, whether or not that backend is open, and gives them all in the roll call. We did not log a verdict as a drop of `{}*`: that would end every entry at once, where a verdict lets entries serve out their leases.

The first version of this fix stored that note under the one topic that lies in the arena, where nothing was charged for it. A check of clients' records showed a full cache writing past its end 4 s after a verdict. No release had that bug.

**Cost.** One sync for each new verdict.

**Test.** `QuarantineTest.aVerdictOutlivesTheRemovalOfItsBackend` and `theNoteOfAVerdictTakesNoRoomFromTheEntries`.
