# A server that held no entry lost its drops at a clean stop

**Found by** an independent, model-run test of the fixes to drops. It was never released.

**Showed as** 60 of 60 old values on a server that the dropping one had yet to meet, after a change that the feed omitted.

**Cause.** Drops are saved with the cache, and a cache with no entry was not kept.

**Fix.** A cache is kept if any backend's feed has started, with or without entries.

**Cost.** Such a server now leaves its file in the tmpfs, as any other does.

**Test.** `DropNewsTest.aServerIsToldThoughTheDropperStoppedWithNoEntry`.
