# A watched binary UUID never evicted

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 87 of 87 reads after the write were old.

**Cause.** The trigger named bytes, while the key was the UUID's text.

**Fix.** An id is renewed only if its column's type can print it. An app that recodes an id into a text column still cannot be seen.

**Cost.** Ids in binary, floating-point and timestamp columns last under 2 s.

**Test.** `AppSetupsTest.anIdIsRenewedOnlyIfItsColumnPrintsItAlike`.
