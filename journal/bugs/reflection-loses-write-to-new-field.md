# A feed renewed JSON that old reflected descriptors had printed

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 500 of 500 lookups lacked a write to a new field, up to 82 s after it.

**Cause.** The refetch was printed before reflection had been asked again, and new descriptors ended no entry.

**Fix.** JSON from reflected descriptors is never renewed. A reply with an unknown field also makes the source ask again within a second or so, and then ever less often.

**Rejected.** Renewing only replies with no unknown field. That misses a renamed field, and an enum's new name.

**Test.** `GrpcSourceTest.jsonHasAnEndUnlessItsDescriptorsAreInTheDataset`.

**Cost.** With reflection and `format: json`, a feed gives no hits. [A later fix](grpc-json-ignores-max-staleness.md) brought them back.
