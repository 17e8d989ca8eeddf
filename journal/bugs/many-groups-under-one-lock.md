# Millions of changed groups were applied under one lock

**Found by** a model-run reading of the code. Its effect was not measured.

**Cause.** All of an answer's wildcards were copied to one list, and noted under the lock that every arriving value needs.

**Fix.** They go 1,024 at a time. A value that arrives between two steps is checked against the whole answer, which is noted first.

**Cost.** None known.

**Test.** `FreshnessTest.valuesArriveInTheMiddleOfManyChangedGroupsAndAreJudgedByThemAll`.
