# How does a tier stay balanced?

## The problem

A TCP balancer places connections, and apps keep them. Behind HAProxy, a new server had 3 pages a second while the others had 100.

## Which closes are safe

A close can always cross a request, so it is safe only if the client is told first, or sends again by itself.

| client | what its code or a trial showed | so |
| --- | --- | --- |
| HTTP/1.1 | `Connection: close` on a reply leaves nothing to cross. | Always asked. |
| HTTP/2 | A `GOAWAY` that names no last stream lets crossing requests finish. Node's `http2` leaves reconnecting to the app, and refuses a request that it had not yet sent. | Asked only with `--balancer`, or a plain sidecar would break such apps every 20 s. |
| node-redis 6.4 | A close rejects commands in flight. It asks for maintenance notifications by default, and moves cleanly on `MOVING`. A `MOVING` with no address fails an assertion, and one with an address replaces the client's own for good. | The operator must declare the address. It [is no longer moved](bugs/moved-node-redis-never-reconnects.md). |
| Lettuce 7.9 | It follows `MOVING` by default too. | The same. |
| ioredis 6.2 | It sends unanswered commands again, after 50 to 250 ms. | Closed when idle, only with `--balancer`, since that wait costs pages. |
| Jedis 8.0 | It has no maintenance notifications. | Left alone. |

## Who is asked

| design | for | against |
| --- | --- | --- |
| Pass pages on to a quieter server | Any client. | Passing a page on costs about what serving its hits does. Not built. |
| Only servers above the fleet's mean shed connections | No churn in a calm, and exact with a random balancer. | The controller must send each zone's mean, and know which servers share a balancer. Not built. |
| **Every connection has an age** | No coordination. With a round robin, the open connections are the latest to be made, and so are even. | A reconnection every 20 s. A random balancer is even only on average. |

## Results

Four server processes behind HAProxy 2.6, with 100 clients of 20 pages a second: Node's HTTP/1.1 and HTTP/2, node-redis and ioredis. The figure is the server furthest from the mean, over 5 s. One run.

| seconds after | 5 | 10 | 15 | 20 | 25 | 30 to 55 |
| --- | --- | --- | --- | --- | --- | --- |
| Two servers became four | 100% | 100% | 96% | 33% | 0% | 3% at most |
| The last of four restarts | 88% | 57% | 21% | 3% | 2% | 4% at most |

No page failed. The HTTP/2 client sent again what its own library refused; in an earlier trial that did not, one page failed so.
