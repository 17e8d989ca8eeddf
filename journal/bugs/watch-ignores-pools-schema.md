# A watch put its trigger on another schema's table

**Found by** an independent, model-run test of the cache annotations.

**Showed.** Every read after the write was old.

**Cause.** The feed resolved the name without the pool's schema.

**Fix.** One of the app's connections resolves it. JPA may choose yet another schema, so a table in `public` that has a namesake is not trusted.

**Cost.** With such a namesake, the cache lasts under 2 s until the schema is written.

**Test.** `AppSetupsTest.aWatchedTableIsTheOneInThePoolsSchema`.
