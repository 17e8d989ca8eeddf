# A hit copied a constant

**Found by** a model-run test of plain Spring apps.

**Showed.** 39 of 40 totals lacked a fee, since the copy of a constant was in no map.

**Cause.** An object with no `equals` was copied unless its own class declared a constant of exactly its type.

**Fix.** Such an object is copied only if it is a JPA entity or embeddable, which no app can compare by identity across sessions. Nor is an object copied if it is one of its class's constants. Copying a value's root, or a bean with setters, was weighed and dropped: either can be a constant too.

**Cost.** Values that hold beans with no `equals` now stay on the heap, outside the capacity. The default limit on those went from 10,000 to 100,000 for each cache, and they are held softly.

**Test.** `PlainDataTest.anObjectWhoseCopyMightDifferIsRefused`.
