# The starter closed the page of a request that called startAsync()

**Found by** an independent, model-run test of the Java API.

**Showed as** `the page is closed` in 20 of 20 such requests.

**Cause.** The filter asked Spring MVC whether the request was asynchronous, which knows only of its own.

**Fix.** It asks the container too, and closes the page when the request completes.

**Cost.** None.

**Test.** `PageFilterTest`.
