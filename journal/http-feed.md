# The HTTP feed, and the two headers

The feed is lines of percent-encoded text, which needs no library at either end and can be read with `curl`. It is
polled: an answer is evidence as of its request, and a stream would need a marker to give the same.

Four ways to be stale or wrong shaped the rest.

| case | answer |
| --- | --- |
| A refetch reaches a lagging replica, and the feed then renews the old value for ever | Answers carry the position at which they were read. One behind the feed is refused. |
| The service reads `07` as `7`, and its feed names only `7` | Answers carry the service's spelling of the key. So do 404s, or `08` would stay missing after `8` is created. This also keeps a proxy's own 404 out of the cache. |
| A cache on the way repeats "no changes" | Each poll has a nonce. |
| The service dies in mid-reply, and a closed connection looks like the end | The feed counts its keys, batch records have lengths, and a value needs `Content-Length` or chunks. |

The headers are required, not optional, whenever there is a feed. That makes a feed more work to serve, but a missing
header fails the first lookup, where an optional one would show up as a stale page months later.

An answer from another epoch is refused too, since epochs have no order and it may be the older one. The cost is that
misses fail between a service's restart and the next poll, and for as long as the relays are down if both happen at once.
A log kept in the database, as in the Python example, keeps its epoch and avoids that.

The position check does not make replicas safe. It bounds a replica's lag by the feed's, but the engine still dates the
value from the start of the fetch. Dating it from the feed's evidence would close that gap, and has not been built.
