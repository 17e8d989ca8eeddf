# Coherence's gRPC client was not known as a grid

**Found by** a model's check of the grids' package names against their sources.

**Showed.** Only in a test with a stand-in. No real Coherence was run. An unknown class is never read, and loses a put that follows a get.

**Cause.** Its `NamedCacheClient` is under `com.oracle.coherence`, and only `com.tangosol` was listed.

**Fix.** Both are listed. The names for Infinispan, Ignite and Geode matched their sources.

**Test.** `WriteThroughTest.coherencesGrpcClientIsAGrid`.
