# SIGTERM left commands unanswered

**Found by** an independent, model-run test of the operator's tools.

**Showed as** 6 replies to 10 pipelined commands, which were the rounds of one page.

**Cause.** A stopping server waited 2 s, which is longer than one deadline. But a page's rounds run one at a time, each with its own.

**Fix.** It waits up to 5 s. A round that could outlast that gets its hits, and `OVERLOADED` for each miss.

**Cost.** A client that does not read holds up a stop for 5 s, not 2.

**Test.** `ClosingTest.aStoppingServerAnswersEveryRoundOfAPage`.
