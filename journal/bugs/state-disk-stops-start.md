# A state directory that could not be made ended the server

**Found by** reading the code, in a model-run review of the server.

**Showed as** Exit code 2 at the start, where the same fault a moment later only holds policies back.

**Cause.** The directory was made at the start as well as at each save.

**Fix.** Only a save makes it.

**Cost.** A wrong `--state` is no longer refused. The server logs an error at its first policy, and `status` shows it as behind.

**Test.** `StartAndStopTest.aStateDirectoryThatCannotBeMadeStopsNoStart`. It fails when the start makes the directory.
