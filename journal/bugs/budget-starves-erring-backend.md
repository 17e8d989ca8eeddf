# A budget failed most good lookups of a slow backend that had some errors

**Found by** an independent, model-run test of the controllers.

**Showed as** 68% of good keys' lookups timing out, while a third of the keys answered 500.

Its cause, fix and test are those of [bad-key-starves-slow-backend](bad-key-starves-slow-backend.md).
