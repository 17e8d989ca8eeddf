# An unpooled backend's drops emptied it on other servers

**Found by** an independent, model-run test of [the drop log](../drop-log.md), before its release. After about 400,000 drops of other keys, a peer missed all 1,000 of its unchanged keys.

**Cause.** A peer noted each key's hash as a changed group. A full table of groups counts against every older entry.

**Fix.** The store finds the key by its hash, and the drop is then like any other.

**Test.** `PoolEditTest.anUnpooledBackendsManyDropsCostItsPeersNoOtherEntry`.

**Cost.** None.
