# An expired self-signed certificate was taken

**Found by** an independent, model-run test of the operator's tools. It replaced a good one, and new clients failed.

**Cause.** Java does not check the dates of a certificate that is itself trusted.

**Fix.** `Tls` checks the dates. The test is `CertificateDatesTest.aSelfSignedCertificateIsRefusedOutsideItsDates`.

**Cost.** Renew such a certificate before upgrading, or the process will not start.
