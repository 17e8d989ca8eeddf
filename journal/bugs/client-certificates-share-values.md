# A source with another client certificate kept the old tenant's values

Found by an independent, model-run test of restarts with edited settings. After a restart with another tenant's certificate, 40 of 40 keys gave the first tenant's value.

**Cause.** The datasets of HTTP and gRPC counted tokens, but not certificates.

**Fix.** The certificate's path, as written, is part of the credential, unless `Tailblame-Dataset` names the data.

**Rejected.** The certificate's subject. Fleets often give each server its own certificate at one path, and they would stop pooling.

**Test.** `HttpDatasetTest`, and `GrpcSourceTest.everySettingButTheNumberOfCallsChangesTheDataset`.

**Cost.** Such a backend starts empty once. While 0.7.0 and this release run side by side, they neither pool it nor share its relays.
