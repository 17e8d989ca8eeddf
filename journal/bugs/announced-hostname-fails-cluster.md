# A Redis Cluster whose announced names do not resolve could not be read

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 1,000 of 1,000 lookups failed.

**Cause.** An announced name was the only thing dialled.

**Fix.** The node's address is tried after its name. TLS still checks the name.

**Test.** `RedisClusterTest.aNodeWhoseAnnouncedNameIsUnknownIsDialledByItsAddress`.

**Cost.** None.
