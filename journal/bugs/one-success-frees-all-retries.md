# One success freed every queued retry

**Found by** an independent, model-run test of the fixes to drops and retries.

**How it showed.** A backend that failed 90% of its fetches got 174 to 197 failed retries from one server, where the manual allows 64.

**Cause.** [The queue of retries](failing-backend-gets-unlimited-retries.md) took one success as proof that the backend worked.

**Fix.** A success frees one retry. Only 16 in a row free them all.

**Test.** `SickHomeTest.aFewSuccessesAtAFailingBackendFreeOnlyTheirOwnRetries`.

**Cost.** None that was measured.
