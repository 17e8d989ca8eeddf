# A backend with no feed lost its drops in a clean stop

**Found by** an independent, model-run test of cells and zones under faults. A peer was paused while the dropping server restarted. The peer then served 200 of 200 dropped values, and handed 106 back.

**Cause.** Drops were kept beside entries, and a backend with no feed keeps no entries.

**Fix.** Such a backend leaves a note that has only its drops.

**Test.** `ReplacedValuesTest.withNoFeedDropsOutlastACleanStop`.

**Cost.** A server whose backends have no feed may now leave its file in shared memory.
