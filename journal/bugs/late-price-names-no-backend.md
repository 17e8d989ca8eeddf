# A refused minor page did not always say which backend was busy

**Found by** the [audit](../audit-of-0.10.0.md)'s `episodes`.

**Showed as** "its page was refused, since another backend is busy", for a crawler's keys at a healthy backend. A client that gets one error for the whole page then had only the healthy backend's name.

**Cause.** A page's bill waits 25 ms for its prices. A miss whose price came later was refused with the page, but its error was worded from that miss alone.

**Fix.** Once the page is refused, every error names the dearest miss on the bill.

**Cost.** None. Only the error's words change.

**Test.** `PageKindsTest.aMissWhosePriceComesAfterItsPagesRefusalNamesTheBusyBackendToo`.
