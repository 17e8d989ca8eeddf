# A new descriptor set kept the JSON that the old one had printed

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. After both servers had restarted, 4,803 of 7,200 lookups lacked a new field.

**Cause.** The descriptors decide the JSON, and how a request is encoded, but were not in the dataset.

**Fix.** A digest of the descriptor set is in the dataset, in either format.

**Test.** `GrpcSourceTest.everySettingButTheNumberOfCallsChangesTheDataset`.

**Cost.** Any change of the file starts that backend empty.
