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

Epochs have no order. Refusing every answer from another epoch made misses fail between a service's restart and the next
poll, so only the epoch that the feed has left is refused now; an unknown one is served and never renewed.

## A lagging replica while the feed is silent

The check above compared an answer with the feed alone, so once the feed was silent any copy that had got that far passed.

| option | verdict |
| --- | --- |
| Date a value from the feed's evidence, not from its fetch | Sound for replicas. But 1.5 s after the feed goes silent no answer is fresh enough to serve, so a dead feed or dead relays would take the backend down. Not built. |
| The same, only while the feed answers | Removes an overshoot of about 0.25 s, and needs a second kind of evidence in the engine for lookups that must be fresh. The silent case stays, so no promise is gained. Built only for [hits from a service that has lagged](bugs/lagged-value-held-past-bound.md). |
| A header by which the primary names itself | Services that follow the released protocol do not send it, so its absence proves nothing. And an operator who knows to send it knows not to read from a replica. |
| Remember the highest position on any answer | **Chosen.** Needs nothing new of a service: on a primary, a fetch that begins after an answer has arrived cannot be behind it. |

The floor is taken when the fetch begins, not when its answer arrives, since answers overtake each other. It is kept for each
of the last eight epochs, so a copy in another epoch cannot reset it.

What remains cannot be closed from the server's side. Take a primary at position P that gets no more writes, and a replica
stuck at P whose primary gets many. With the feed silent, both send the same bytes at the same times. A server that fetches from
the first serves the second too. So one assumption stays, now [only while the service's own feed endpoint is down](bugs/known-R2-lagging-replica.md): fetches reach a copy that has every
acknowledged write. Behind a balancer that also reaches the primary, the window is now the time to the next answer from it.

## A cache on the way

Behind nginx's `proxy_cache`, a plain `GET` was stale for as long as nginx chose, `TB.FRESH` too. nginx ignores `no-cache`, sends no `Age`, and writes a new `Date`.

| option | verdict |
| --- | --- |
| Refuse answers with an `Age` or a hit status | Kept, but nginx sends neither. |
| Add a nonce to every `GET` | Beats any cache that keys on the query. But a service that cuts its key from the raw path would answer 404, or another key's value, where it works today. |
| Probe with and without a nonce | A stale cache, a changing value and a naive service all look the same, and every backend pays extra fetches. |
| **Add a nonce once an answer shows a proxy** | Chosen. A service that is reached directly sees the same requests as before. |

The answer that first shows the proxy may itself be old, so it is fetched again. If it had the key and the second gets a 4xx, the lookup fails and names the
parameter: "not found" could be wrong. Batches take the same steps, since nginx can be set to cache a `POST`.

We first thought that nginx with `proxy_pass_header Server` left no trace. It does: it writes `Date`, `Content-Type`, the length, `Last-Modified` and `Connection` itself, in
that order, ahead of all the service's headers. That order now counts as a proxy. A service that happens to use it gets the nonce, and a named error if it cannot take it.
A cache that leaves the query out of its key and hides its hits cannot be told from the service at all. With a feed, its answers are refused for their old positions.

An encoded body is refused, not decoded. We ask for `identity`, and inflating on an event loop would hold up other backends.

## Two logs behind one name

An answer from a foreign epoch was never renewed, but one from the feed's own instance was, though writes through the other instance never reached that log.
A restart also shows two epochs, but never the old one again. So two are rivals if each answered a request sent after the other was seen, on a fetch or
in the feed. The source then turns each feed answer into a reset, which also discards what was renewed before. The doubt lasts four times the overlap, from 15 s to
5 minutes, since a balancer can keep a connection on one instance. For the same reason no connection is reused after 10 s, and a feed's first ones are retired much sooner.
That also makes requests follow a name that moves. A balancer that pins each client to one instance still hides the other log, and only spot checks catch that.

Each poll opens a connection, which takes a second round trip. At 150 ms an answer is then 300 ms old as it arrives, and at least 550 ms old before the next, where a deadline of 1.5 s allows 490.
Opening the connection ahead of the poll would not help: it shows only where the name led as it opened, so the evidence would have to be dated from then. That was not built, and `DistantFeedTest` still fails.

No way of polling reaches that deadline with TLS. A balancer may choose the process as soon as the dial begins, so evidence is dated from then. A poll that needs *n* round trips is *n* old on arrival. The next poll needs its position, so it arrives at least one round trip later, even if it was dialled ahead. Plain HTTP then reaches 3 round trips, or 450 ms, but only with polls back to back and no jitter. TLS 1.3 reaches 4, or 600 ms. A kept connection would need 2, and [misses a deploy](bugs/http-deploy-behind-balancer.md). A relay near the service has no such limit.

`Authorization` used to be left out of a source's identity. A token can select a tenant, so now its digest counts for pooling. The way back is a header and not a field, so that
one fleet file serves both releases during an upgrade.
