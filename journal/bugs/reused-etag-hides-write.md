# With `etags: true`, a reused tag hides a write

Found by a model-run review of the manual's limits. The old value is served for up to a minute.

**No fix.** Take a row at version 1 that never changes, and one that is deleted and made again at version 1. Both answer `If-None-Match: "1"` with the same 304. Only the body tells them apart, and the setting exists to leave the body out. It is off by default.

**Rejected.** Using only tags that match a known hash of the body. That is safe, but silently turns the setting off for each sound tag of another form, such as a sequence that never repeats.

**Test.** `UndetectableTest.aWriteThatReusesItsTagIsSeen` is expected to fail. `EntityTagsTest.byDefaultATagThatRepeatsHidesNoWrite` holds the default.
