# After an overload, an idle app went on refusing every miss

**Found by** an independent, model-run test of the later Spring fixes.

**Showed.** 160 of 160 later requests failed, on an executor that discards its oldest task.

**Cause.** [The count of waiting tasks](own-executor-is-never-shed.md) never lost those that were discarded in silence.

**Fix.** Tasks are numbered, and one that begins shows that all before it have left.

**Cost.** None.

**Test.** `CountedExecutorTest`.
