# A certificate that arrived seconds early was never taken

**Found by** an independent, model-run test of the operator's tools. New clients failed once the old certificate ran out.

**Cause.** `Reread` tried each content once.

**Fix.** It tries refused contents at every poll. The test is `CertificateDatesTest.aFileThatWasRefusedAsEarlyIsTriedAgain`.

**Cost.** Unusable files are parsed four times a second.
