# A fan-out of blocking lookups overflowed the stack

**Found by** an independent, model-run test of the Java API.

**Showed as** 499 to 911 `StackOverflowError`s in 6,000 lookups, each made in `supplyAsync`. Once the overflow broke the timer's queue.

Each lookup's wait ran the next inside itself. Its cause, fix and test are those of [get-runs-other-tasks](get-runs-other-tasks.md).
