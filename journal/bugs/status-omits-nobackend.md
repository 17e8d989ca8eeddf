# Pages that failed with NOBACKEND were counted as served

**Found by** an independent, model-run test of the controllers.

**Showed as** half the fleet's pages failing at a server whose file lacked a backend, with `status` at 0 failing.

**Cause.** The same as for [shed pages](status-omits-shed-pages.md), which has the fix.

**Test.** `RecordedPagesTest.aPageWithAnyErrorHasFailed`.
