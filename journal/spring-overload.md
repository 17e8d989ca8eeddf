# Can a Spring app shed its oldest requests by default?

## The problem

An app keeps serving past its capacity only if it [tells the cache how long each request queued](processor-gate.md#the-third-attempt-embedded-servers). The starter's filter did not, because a servlet container does not say.
Offered twice its capacity, a Spring app served almost every page seconds late.

All figures are from one app on Spring Boot 4.2 and Tomcat, pinned to two cores that other work also used. A page reads 50 keys, of which 5% miss and take 2 ms, and then computes for about 1 ms.
The load is open, on loopback, with at most 4,000 requests outstanding. Each step lasts 8 s, and the variants were switched in one warm process. A *good* page is served within 150 ms.

## Options

| option | result |
| --- | --- |
| Give Tomcat an executor that stamps each task | Not built. It would replace the executor that the app's settings and metrics refer to. |
| Trust a header such as `X-Request-Start` | Not built. Few proxies set one, and any client can. |
| Refuse in the filter, before any handler | Not built. It would fail requests that never use the cache, such as health checks. |
| Time the queue with markers, and only pass the wait on | **Worse than nothing.** With a lighter page, at 10,000 offered, 0 pages a second were good against 361, and 189 were served against 2,258. Tomcat logs a stack trace and renders an error page for each refusal, which costs more than the page. |
| Only answer an uncaught `OVERLOADED` with a bare 503 | That page: 77 good, and 3,552 served. |
| **Markers, and the 503** | That page: 123 good, and 3,233 served. The heavier page is below. |
| The same, passing every wait on, overloaded or not | With 24 threads, 995 to 1,248 good. But it would fail the end of any burst that takes over 150 ms to drain, which 0.6.0 served. |

So waits are passed on only once the queue has stood for a second and grown. At first an overload also ended as soon as the queue was empty. That gave 136 to 1,277 good pages with 24 threads, and the queue is often empty for a moment, so an overload now lasts until a second has had no long wait.

## Results

Three alternating runs. With 16 clients, the app served 820 to 1,130 pages a second.

| threads | offered | good pages a second, before | now | all served, before | now | median of those in ms, before | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200, the default | 2,000 | 67, 44, 171 | 183, 359, 352 | 1,035, 1,226, 1,570 | 880, 1,303, 1,295 | 1,477, 733, 272 | 256, 241, 251 |
| 200 | 3,000 | 11, 7, 24 | 267, 503, 545 | 853, 1,157, 1,233 | 892, 1,302, 1,192 | 4,074, 1,533, 1,475 | 226, 209, 168 |
| 24 | 2,000 | 53, 61, 72 | **9**, 174, 966 | 1,181, 1,248, 1,206 | **743, 807**, 1,423 | 1,692, 1,794, 1,499 | 952, 295, 116 |
| 24 | 3,000 | 71, 65, 142 | **0, 26**, 365 | 1,140, 1,486, 1,308 | **906, 730**, 1,141 | 3,690, 2,827, 3,460 | 1,135, 664, 199 |

That **misses** the aim of 70% of the capacity, for two reasons.

- A refusal still passes through Tomcat and Spring MVC. For the lighter page it cost over half as much as serving, and nothing was gained.
- Only part of the wait is in the executor's queue. Sampled ten times a second, that queue was often empty while pages took over 250 ms. The rest is probably in the sockets, because Tomcat's one poller competes with 200 busy threads.

Jetty, virtual threads and `@Cacheable` methods get no such shedding.
