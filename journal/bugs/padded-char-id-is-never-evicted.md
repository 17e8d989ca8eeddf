# A padded id of a char column was never evicted

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 60 of 60 reads were stale.

**Cause.** JDBC gives the id with its padding, and the trigger names it with none.

**Fix.** An id that ends in a space is not renewed if its column is `char(n)`.

**Cost.** Such entries last under 2 s.

**Test.** `AppSetupsTest.anIdIsRenewedOnlyIfItsColumnPrintsItAlike`.
