# A pooled loader's exception had no cause

**Found by** a model-run test of the embedded API.

**Showed.** 43 of 90 failures had a null cause.

**Cause.** The key's home ran the loader, and the asker ran it again only while its budget of retries lasted.

**Fix.** For a loader's own error, the asker always runs it again. Sending the class's name would not let an app catch its exception, and rebuilding one from the network would be unsafe.

**Cost.** A key whose load throws is loaded twice: at its home, and where it was asked for. Timeouts and failed connections keep to the budget.

**Test.** `EmbeddedServerTest.aLoadersExceptionIsTheCauseWhicheverServerIsTheKeysHome`.
