# Clearing small annotated caches filled a Spring app's heap

**Found by** an independent, model-run test of Spring's annotations.

**How it showed.** Clearing 50 tiny caches took a 256 MB heap from 28 to 241 MB, and the writer's transaction failed.

**Cause, fix and cost.** Those of [group changes](group-changes-exhaust-heap.md), since clearing a cache names the group of all its keys.

**Test.** `HeapOfManyBackendsTest`.
