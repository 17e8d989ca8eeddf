# A moved DNS name went back to its old address

**Found by** a model-run review of what we assume of the JVM.

**Showed as** 21 s at the old address, in an embedded cache whose app had set `networkaddress.cache.ttl` to 300 or -1. A name with under five letters was also followed up to 11 s late.

**Cause.** `UncachedNames` took turns among 63 spellings of the name, and assumed that the JVM had forgotten each after 30 s.

**Fix.** The system's resolver, `getaddrinfo`, now says where a name leads, with no cache between. The JVM's answer is used only if it agrees with that. A move then showed within a second with either setting, and never went back.
Other spellings remain only as a way to lead a driver to the new address by name, for TLS. Each is checked against the system's answer too, and if none agrees, the driver is given the address.

| option | verdict |
| --- | --- |
| Read the JVM's setting | With a long setting, or a short name, the spellings run out. |
| Netty's DNS resolver, or dnsjava | They do not follow `nsswitch.conf`, so they may disagree with the app. |
| Remove entries from the JVM's cache | It needs `Unsafe`, or a flag from the app. |
| `getaddrinfo`, through JNA | Chosen. It is what the JVM itself calls. |

**Cost.** It needs 64-bit Linux, and the JVM's own resolver. A lookup now waits for DNS once a second, as in a sidecar.
The first version linked the library once, and `UndeployTest` showed that JNA's thread then kept an undeployed app in memory for good. So each lookup opens and closes the library, and JNA is not loaded for a host that is an address. A class loader that had made 20,000 lookups was freed 60 s after the last.

**Elsewhere.** The first version fell back on the JVM's cache, which was 30 s late where 0.8.0 had taken 1 s. So `SpellingTurns` takes turns among spellings there, as 0.8.0 did. It reads the JVM's setting, and goes slowly enough that a spelling has expired before its next turn. Drivers get only the other spellings. In a model of the cache, a name then never went back:

| name | the JVM caches for | a move shows within |
| --- | --- | --- |
| `db.internal` | 30 s or 300 s | 1 s |
| `redis` | 30 s | 1 s |
| `redis` | 300 s | 10 s |
| `db` | 30 s | 11 s |

A JVM that caches for ever never shows a move. Calling `getaddrinfo` on macOS and Windows would close all of that. It was not built, since a wrong offset in a structure crashes the app's JVM, and we have no such machine to test on. **That part is open.**

**Drivers that take only a name.** Kafka's client and Debezium's database dialled the old address once a name had moved more often than it had spellings. Their feeds now refuse to dial until some spelling leads to the new address, so entries last under 2 s meanwhile. The cost is that a short name whose answers rotate can pause its feed.

**Test.** `UncachedNamesTest`, `SystemNamesTest`, `DatabaseUrlTest` and `TopicReadingTest.aListedNameThatOnlyItsAddressWouldReachIsNotDialled`. `withNoSystemsResolverAShortNamesMoveShowsWithinASecond` is expected to fail.
