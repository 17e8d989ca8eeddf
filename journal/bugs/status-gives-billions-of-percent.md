# `status` put a healthy backend at billions of percent of its ceiling

**Found by** an independent, model-run test of the operator's tools, with a new controller, a warm cache and about one miss a second.

**Cause.** So few fetches prove no rate. The ceiling is then guessed from the misses of one shared cache, which had none.

**Fix.** A move's reason now says that there are too few fetches to show a ceiling. The allocator's sums are unchanged.

**Cost.** None.

**Test.** `ThroughputCeilingTest.aGuessThatAFewFetchesRefuteIsNotQuoted`.
