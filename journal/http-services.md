# Caching services as they are

Tried as a new user would, 0.6.0 needed a proxy in front of any service with a batch endpoint of its own, and sent one request for each key otherwise. This entry covers the batches, revalidation and pauses that replaced that, and the gRPC source that shares them.

## Describing a request

| option | verdict |
| --- | --- |
| A `batch` section with its own URL, beside the single key's | Not built. An item in a list and a resource of its own rarely have the same bytes, and a key must have one value however it is fetched. |
| A template language, or JSONPath | Not built. Escaping would be the user's job, and a query that selects nothing looks like "not found". |
| **Three dots on a placeholder**, as in `{sku...}` | Chosen. One rule covers URLs, JSON bodies and Protobuf requests. Parts with no dots say which keys can share a request. |

A body is parsed as JSON and written by Jackson. A placeholder must be a whole value, because a GraphQL query is a string full of braces. With no quotes it is a number, and then `007` is refused, not sent as 7.
Items are cut out by byte offset, so `1.10` and a 23-digit id survive.

## When absence means "not found"

This was most of the work. Each of these replies is valid, and lacks a key that exists.

| case | answer |
| --- | --- |
| `items` points at the wrong member, or the service spells the key another way | The reply then has no array there, or has an item that nobody asked for. The absent keys fail. |
| `7` and `007` are in one request, and the service answers once | The absent key is asked for again without the other. |
| The service splits `a%2Cb` after decoding it | A key that holds the separator goes alone, and is never "not found". |
| A partial failure, as in GraphQL | A filled `errors` beside the items fails the absent keys. |
| The service stops at a page's end | Absent keys are asked for again. |

To save requests, the last rule at first applied only to replies that looked like a full page. That [gave false answers](bugs/short-batch-gives-not-found.md), so it now always applies.

An independent, model-run test with the reply shapes of well-known APIs found three faults in the first rules. `has_more` was ignored once a longer reply had been seen. Envelopes such as `{"code": 500, "items": []}` gave "not found".
And Go's `null`, Protobuf's `{}` and PHP's `[]` for no items were refused. So an explicit sign of more is always believed, and a status with no items must be a usual word for success, or one that has come with a full reply. These remain lists of names, and cannot be complete. So an absence beside any field that is not listed [is never renewed](bugs/json-error-envelope-gives-not-found.md).

## ETags

The tag is not in the entry, which would cost every entry and peer message. The source keeps 16,384 tags, each with a hash of its value, and reads the entry only when a 304 arrives. If the entry is gone or differs, it asks again.

A tag is a new way to be stale. Revalidation was first on by default, for strong tags. But a row that was deleted and made again had the tag `"0"` twice, and was stale for 56 s, for fresh reads too, where 0.6.0 was right.
Passing over tags that are plain numbers (9bc84d56) fixed that case and no other. So it is off until the user states that tags never repeat, and a fresh read never uses it. It saves the body of each unchanged value, and no request. That gain was not timed.
Two checks remain: a newly modified value's tag is not used, since nginx makes tags from whole seconds, and each value is fetched whole once a minute.

## Values in the feed

A line may carry a version and a value. The log's offset could not serve as the version: a fetch reads its position before its value, so a carried value could replace a newer one. The version is marked `v=`, so that a key whose spaces were not escaped is still refused.
A poll asks for values in a header, since 0.6.0 refuses such lines.

## Retry-After

Pausing the backend at the first `Retry-After` would turn a service that sheds 1% of requests into one that gets almost none. So it holds back its own keys, and all keys only after five refusals in a row.

## gRPC

It uses grpc-java with byte arrays for messages. Replies are read as bare fields, so a value keeps fields that the descriptors lack. Three of the library's defaults are replaced: it looks a name up again only after a failure,
keeps a connection for ever, and backs off for up to two minutes.

## What a miss costs

Processor time in µs for each miss, over three alternating runs of 1.5 s after a warm-up. Eight threads each ask for new keys, one call at a time, from nginx on loopback. Everything shared two cores of a busy machine, on Java 17.
tailblame's figures are its whole process, with a full 256 MB store, so they include storing the value and evicting another.

| value | JDK `HttpClient` | Apache HttpClient 5.6 | tailblame from Java | the sidecar |
| --- | --- | --- | --- | --- |
| 200 B | 105 to 124 | 29 to 31 | 37 to 60 | 39 to 53 |
| 20 KB | 128 to 138 | 34 to 42 | 52 to 64 | 53 to 58 |
| 1 MB | 1,004 to 1,104 | 431 to 583 | 544 to 778 | 633 to 715 |
| A JSON batch of ten, 270 B each | | 25 to 34, with Jackson's tree | 77 to 112 | 69 to 80 |

The aim was under twice the usual client. By the medians, single keys cost 1.4 to 1.8 times Apache's client, and under 0.7 of the JDK's. A batch misses the aim, at 2.8 times, though it costs a sixth of ten single misses.
In its profile, 64% of the samples were in the engine taking the ten answers, most of that in the store, and 10% were in splitting the reply.

gRPC was timed in the same way, for single keys, against a grpc-java server. By the medians it costs 1.0 to 1.4 times the usual client. Its batches and `format: json` were not timed.

| value | grpc-java's blocking call | tailblame from Java | the sidecar |
| --- | --- | --- | --- |
| 200 B | 60 to 92 | 68 to 76 | 65 to 90 |
| 20 KB | 69 to 79 | 85 to 127 | 73 to 87 |
| 1 MB | 864 to 1,098 | 845 to 1,029 | 1,201 to 1,610 |

On three real servers, 200 pages of ten new keys made 2.94 requests each to a JSON batch endpoint: one for each home.
