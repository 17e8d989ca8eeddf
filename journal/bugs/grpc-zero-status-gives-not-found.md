# A status whose zero means failure gave "not found", and absent keys failed

Found by an independent, model-run test of the Spring, HTTP and gRPC fixes. With `FAILURE = 0`, existing keys got nil. Absent keys failed if the confirming request got a 404, had no items field, or had `STATUS_OK` or `code: 1`. Batches of mostly absent keys were fetched again every 2 s.

**Cause.** [The earlier fixes](json-error-envelope-gives-not-found.md) judged a reply by lists of words, took every zero for success, and let an empty reply decide alone.

**Fix.** `Absences` wants two replies that lack the key. One has another item, so the service is working. One has none, so nothing was cut. `KnownKeys` lends a key that was lately found when the request has no such key. A key that is being fetched is not lent, and a lent key's own fetch waits, so promise 5 holds at the service.
`ReplyHabits` compares each field with replies that lacked no key. If a status has not come with such a reply, a witness is asked for alone to get one. Lists are no longer than a reply has been, which also closes [the gap for a service that reorders ids](short-batch-gives-not-found.md).

**Rejected.** A witness as the only proof: a large witness can fill a page, and one on a healthy shard says nothing of a failed shard. Deleting the lists of words: an outage's status can come with full replies too, and a new source has seen no success. Failing when no witness is found and the reply looks like a success: an emptied table sends the same bytes.

**Left.** A reply that has other items, and reports a failed shard only in a field that is no status, gives a "not found" that lasts under 2 s. `"skipped": ["b"]` differs from `"missing": ["b"]` only in its meaning.

**Test.** `AbsentKeysTest`, and `GrpcSourceTest.anEnumMeansSuccessOnlyIfItComesWithRepliesThatLackNoKey`. `JsonBatchTest.aBatchTakesOneRequestAndItsAbsentKeysTakeExactlyOneMore` counts the requests.

**Cost.** With a feed, a batch with no existing key takes two requests. A source that has found only n keys asks for absent keys n at a time. One that has found none, or whose service takes over 0.2 s, renews no absence.
