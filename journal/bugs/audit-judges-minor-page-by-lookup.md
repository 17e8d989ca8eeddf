# The audit held a minor page's whole refusal against its healthy backends

**Found by** the [audit of 0.9.0](../audit-of-0.9.0.md), and again by [that of 0.10.0](../audit-of-0.10.0.md).

**Showed as** cases of `CONTAINED` for a crawler's misses at Redis, while the same page's HTTP service was stalled.

**Cause.** The check is older than kinds of page, and judged each lookup alone. The manual has a minor page refused whole, with no fetch at any backend.

**Fix.** A lookup at a healthy backend may fail only if all of these hold: its page is minor, it got `OVERLOADED`, and the page was also refused at a backend that was hit. Where one error stands for the page, it must name that backend. A timeout, any other kind of page, and a refusal at a backend that was not hit all still break the line. The audit's app now passes a refusal on as `OVERLOADED`, as a sidecar does.

**Cost.** The line no longer sees a healthy backend that refuses a minor page while a backend that was hit refuses the same page. And the older excuse for the excess of a surge now covers an app's refusals too, though the audit sends surges only to sidecars.

**Test.** `KindsTest.aMinorPageIsRefusedWholeOnlyIfOneOfItsBackendsWasHit`, and the two after it.
