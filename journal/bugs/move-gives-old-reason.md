# A move gave a reason that no longer held

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** "has not been slow" beside the move of a backend that was slow, and a list of moves that reached back under 3 minutes.

**Cause.** Steps in one direction were joined under the largest one's reason. A full list dropped its oldest entry, however large.

**Fix.** An entry ends when the backend's state changes. A full list drops what is older than the charts, and then the smallest.

**Cost.** More entries.

**Test.** `LogsTest.aMoveEndsWhenItsReasonChanges` and `aLargeMoveIsKeptForAsLongAsItIsCharted`.
