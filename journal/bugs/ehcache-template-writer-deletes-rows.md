# The writer of an Ehcache template was not recognised

**Found by** an independent, model-run test of the connectors and Spring apps.

**Showed.** None of 20 confirmed puts was saved. With the app's own manager, [their rows were deleted](put-deletes-map-stores-rows.md).

**Cause.** Only JCache's flags were read. Ehcache runs a template's loader-writer without setting them.

**Fix.** Ehcache itself is asked for its loader-writer.

**Cost.** Such a cache stays the app's, with no bound.

**Test.** `WriteThroughTest.anEhcacheTemplateReadsAndWritesThrough`.
