# A schema that is made while the app runs is not noticed

**Open. Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 42 of 42 reads were stale.

**Cause.** Tables of the same name are looked for only at the start.

**Fix.** None was tried, for lack of time. The search could be repeated, and end renewals once it finds one.

**Test.** `AppSetupsTest.aWriteInASchemaThatIsNewerThanTheAppIsSeen`, expected to fail.
