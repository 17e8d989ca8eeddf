# A schema that is made while the app runs was not noticed

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 42 of 42 reads were stale.

**Cause.** Tables of the same name were looked for only at the start.

**Fix.** Each instance repeats the search twice a second. When a namesake comes or goes, the cache is emptied, and it is renewed only while there is none.

**Cost.** One catalog query for each name that is watched with no schema, on the spare connection. A copy of a watched table in another schema now costs the cache its hits at once, and not from the next start. Writing the schema in `watch` avoids both.

**Test.** `AppSetupsTest.aWriteInASchemaThatIsNewerThanTheAppIsSeen`.
