# An edit that named a missing secret file passed its check

**Found by** an independent, model-run test of the operator's tools. The next start would have refused the edit.

**Cause.** The check reused another backend's reader of that file.

**Fix.** Each check reads the file. The test is `FleetWatcherTest.aLostSecretFileFailsTheCheckThoughAnotherBackendHasReadIt`.

**Cost.** Other edits waited until the file was back, [until that was mended](lost-file-blocks-edits.md).
