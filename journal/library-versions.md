# Living with the app's libraries

## The problem

Spring Boot overrides the version of every library that it manages, and our own build never saw that. It failed at the start on Boot 3.5.7, and on
each Redis lookup on 4.0.0.

| Boot | Netty | Jedis |
| --- | --- | --- |
| 3.5.7 | 4.1.128 | 6.0.0 |
| 4.0.0 | 4.2.7 | 7.0.0 |
| 4.1.0 | 4.2.15 | 7.4.1 |
| 4.2.0 | 4.2.20 | 8.0.2 |

## Choices

**Jedis is relocated into our jar.** The Redis source extends Jedis's connection to read a reply piece by piece, and no common subset has that.
Nothing of Jedis is in our API, so the copy is invisible, and the app keeps its own.

**Netty is shared.** Its types cross four of our modules, its native library would have to be renamed, and the app should be able to patch it. The libraries keep to
what 4.1 and 4.2 both have, which cost three deprecated names. We first missed one, `RECVBUF_ALLOCATOR` in the HTTP source, and only the outside app found it.
To find the next at once: `mvn compile -Dnetty.version=4.1.128.Final -pl cluster,sources/http -am`.

`scripts/test-spring-boot` builds one app on each release, against a temporary repository, and runs its jar with PostgreSQL, Redis, an HTTP feed, a relay, a
controller and a peer.

## One fleet file for embedded servers

An embedded server used to repeat in code each query that its relays followed, and the two could drift apart. `EmbeddedServer` now runs the sidecar's own wiring, `FleetServer`.
It lives in `tailblame-server`, whose command line, Prometheus and logging libraries became optional. A module of its own would have held most of that one.

## No module-info

`Engine` has internal types in its signatures, and Micrometer and our other modules are not named modules, so a descriptor would bind almost nobody. The
Javadoc leaves `io.tailblame.internal` out instead.
