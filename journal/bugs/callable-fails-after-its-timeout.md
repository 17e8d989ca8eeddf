# A Callable failed after its request's timeout

**Found by** a model-run test of plain Spring apps.

**Showed.** 0 of 5 paid orders were saved: "the page is closed".

**Cause.** The request closed its page while the `Callable`'s thread still had it bound.

**Fix.** `RequestPage` closes the page when both have ended. The page's time still ends with the request.

**Cost.** None.

**Test.** `PageRoutesTest.aCallableThatOutlastsItsRequestCanStillLookKeysUp`.
