# `pool: false` still sent an app's values to peers

**Found by** a model-run test of the embedded API.

**Showed.** About 100 of each 200 values came from the other server.

**Cause.** The setting was applied only to the file's own backends.

**Fix.** The engine has it, from the start and at each edit, and applies it to every backend.

**Cost.** None.

**Test.** `EmbeddedServerTest.turningPoolingOffInTheFileKeepsTheAppsOwnValuesOnTheirServer`.
