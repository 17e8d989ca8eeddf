# "Not found" outlasted a fault of over two minutes

**Found by** a model-run test of services' replies, on real processes.

**Showed as** 20 of 20 keys "not found" for 14.5 s after a fault of 131 s.

**Cause.** Probation renewed a doubtful answer once fetches had agreed for two minutes.

**Fix.** [A doubtful answer is never renewed](../doubtful-answers.md).

**Cost.** An absent key that is read all the time is fetched every second or two, for as long as it is read.

**Test.** `DoubtfulAnswersTest.notFoundEndsWithin2SecondsOfAFaultOfAnyLengthOnEveryServer`.
