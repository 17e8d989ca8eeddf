# An embedded server did not open on the module path

**Found by** an independent, model-run test of the Java API.

**Showed as** `NoClassDefFoundError` for a class of Netty's, in an app that required `tailblame.core` and `tailblame.server`.

**Cause.** Only the core had a module descriptor. The other jars were automatic modules, which require nothing, so Netty's and Jackson's modules were never resolved.

**Fix.** The allocator, the cluster, the sources and the server have descriptors, under the names that they had as automatic modules. Compiling them also showed that the allocator used a package that the core did not export to it. The Redis source's jar stays an automatic module, since it carries its own copy of Jedis.

**Cost.** An app that puts these jars on the module path must put their libraries there too, as Maven and Gradle do.

**Test.** `ModulePathTest`.
