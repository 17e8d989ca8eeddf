# Do the tests of wrong answers fail on the code that gave them?

0.4.0 gave wrong answers in dozens of ordinary set-ups. Each was mended with a test, but a test written after its fix may pass for another reason, or fail for one.
So we copied the tests into a checkout of 0.4.0, ran them, and read every failure. A compile error, or a mere difference of wording, does not count.

To compile there, calls to settings that 0.4.0 lacks were removed, and imports renamed. Two tests needed more. The browser's checks were rewritten for the old page's
elements, and the Boot app opens its Redis source in code, since 0.4.0 has no `EmbeddedServer`.

## What the exercise found

| finding | mend |
| --- | --- |
| The test of two logs passed on 0.4.0. nginx sent each poll to the other instance, so the feed kept resetting and renewed nothing. | It also balances by URL, and writes through each instance. |
| The replay's test failed only because its last page was not scored. Its first page did not fail. | Replaced by one that runs the command. |
| The memory test failed only on wording: 0.4.0 refused for want of `MaxDirectMemorySize`. | A real server with a small cache and a huge heap. |
| Tenants and time zones were tested by a setting's source and by a dataset's text. | Real servers, judged by their values. |
| Nothing tested the error of a fresh read that waits twice, or showed a slowdown or a renamed server in the browser. | Added. |
| Trying other cases of each kind: a cached batch, `ACL DELUSER`, nginx with its name hidden, two fleets with one file, and a commit outside Spring were all still wrong. | Mended. See [HTTP](http-feed.md), [identity](fleet-identity.md) and [app code](app-code.md). |
| Of 32 more PostgreSQL cases, five were wrong: two built-in functions renamed and marked `IMMUTABLE`, two spellings of `'now'` with escapes, and `quote_all_identifiers`. Two more cast to a domain whose check came to fail. | The five are mended. With the domain, the last value is served where a fetch would now be an error. |

## PostgreSQL

On versions 15 and 18. `CatalogTest.aChangeOfMeaning...` takes its cases from `catalog-changes.txt`, and `ProofTest` from `refused.txt` and `followed.txt`.

| case | test | on 0.4.0 |
| --- | --- | --- |
| Two schemas swap names | `CatalogTest.aChangeOfMeaning...` | The feed drops nothing. |
| A table published by its schema, or by its parent, leaves the publication | `CatalogTest.aTableThatLeaves...` | Both: the feed goes on. Detaching the partition was already noticed. |
| `now()` in a pruned plan; an inlined `STABLE` function | `ProofTest.aQueryThatCanChangeUnseen...` | Both are followed. |
| `lo_get` | the same | Followed. |
| `LIMIT 1` over a batch | `ProofTest.aKeysValueDoesNotDependOnItsBatch` | "Not found" for a key that exists. |
| A join to categories; a self-join | `ProofTest.aQueryThatCanChangeUnseen...` | Both are followed. |
| An enum's label; a replaced function; a revoked role | `CatalogTest.aChangeOfMeaning...` | All three: the feed drops nothing. |
| `'now'` | `ProofTest`, `SessionTest.nowIsNotFrozen...` | Followed; and with no feed, the time stands still. |
| Two backends and an app through PgBouncer | `SessionTest.twoBackendsAndAnApp...` | The second backend meets the first's prepared statement, and fails. The test ends there, before the leaked `SET`. |
| Pooled servers with different users | `TwoFleetsTest.serversOfOneCell...` | The other tenant's row. |
| A machine in another time zone | `ProcessSettingsTest.aDateDoesNot...` | The next day's date. |
| A subscriber | `CatalogTest.aSubscriberIsRefused...` | Followed. |
| Advice for a table with no key; for a generated column on 18 | `CatalogTest.followingTheAdvice...` | Both: the app's `UPDATE` fails. |
| A domain over `bytea` | `ProofTest.anOrdinaryQuery...` | "The value's type has just changed". |

## HTTP, Redis and the fleet

| case | test | on 0.4.0 |
| --- | --- | --- |
| nginx's cache | `ProxyTest.nginxsCacheIsPassed...` | The old value, and an old "not found". |
| `Age: 13` | `ProxyTest.anAnswerThatACacheAdmitsTo...` | Served. |
| `Content-Encoding: gzip` | `ProxyTest.anEncodedBodyIsRefused` | Served. |
| Two logs behind a balancer | `ProxyTest.twoLogs...` | Half the keys are stale. |
| A name moves | `ProcessSettingsTest.busyConnections...` | HTTP and Redis still read the old machine after 60 s. |
| Staging takes an address | `TwoFleetsTest.aServerThatTheController...`, `aSeedIsReplaced...` | Staging's value. |
| A relay follows another query | cluster's `FeedTest.anEmbeddedCacheIsNotRenewed...` | Stale. |
| `BITFIELD` overflows | `RedisBackendTest.aBitfield...` | Stale, on Redis 7.0 and 8.8 and Valkey 9.1. It now passes on all three. |
| A variable with no locale | `ProcessSettingsTest.aVariableThat...` | The server starts with it. |

We also sent each of those three servers 12,000 random writes, watching two keys' values, expiries and invalidations. Of over 2,000 changes on each, only `BITFIELD`'s went unnamed.

## The app's own code

Tests with no class are in `AppCodeCasesTest`.

| case | test | on 0.4.0 |
| --- | --- | --- |
| A loader throws an `Error` | `anErrorFromALoader...` | The `Error` comes out of the caller's wait, and is no lookup's failure. |
| Callbacks block | `blockedCallbacksHoldUp...` | Hangs. |
| The context class loader | `appCodeHasTheAppsClassLoader...`, `scripts/test-spring-boot` | The system's; `ClassNotFoundException` in a Boot jar. |
| An inherited thread-local | `aLoaderSeesNoCallersTenant` | The loader sees a tenant. |
| A loader reads the cache | `aLoaderThatReadsTheCacheIsRefused...` | Allowed. |
| A change before its commit | `SpringTransactionsTest`, `aChangeThatIsAnnouncedBefore...` | Both: stale. |
| `close()` | `UndeployTest.aCacheLeavesNoThread...` | Loader threads stay. |
| Boot's library versions | `scripts/test-spring-boot` | 3.5.7 does not start, for want of a Netty class. On 4.0.0 and 4.1.0 Redis gives `ClassCastException`. |
| The heap in the memory check | `ProcessSettingsTest.aCacheThatWouldFit...` | It starts. |
| An older answer comes last | `NewestWinsTest` | The older value. |
| Fresh reads of a slow key | `RestartCasesTest.freshReads...`, `aFreshReadThatHadToSitOut...` | Some fail; the error gives no cause. |
| A replay with no warm-up | `ReplayTest` | One page in 20 fails. |

## What the operator is told

`FleetStatusTest` reads `status` and the metrics, and `dashboard.mjs` the page. Each of the two has a check for every row, but for the last two rows, which are the page's alone.

| case | `status` on 0.4.0 | the page on 0.4.0 |
| --- | --- | --- |
| Pages fail | "p99 1ms, within the goal", with 182 of 299 failing. | "Within the goal", with 194 of 402 failing. |
| No server is heard | "p99 0ms, within the goal". | The same. |
| One backend answers 503 | It has no blame. No log names it (`OperationsTest.aFailingBackend...`). | A healthy one has 100%. |
| A slowdown | A second figure, for "tail pages". | 100% of the blame, and "blocks 11% of tail pages". |
| A server comes back under a new name | 398 pages a second, of 300. | 401. |
| A server is paused | Named, but not said to be left out. | Not named. |
| The browser is offline; the controller restarts | | 19 of 24 seconds are never filled in; one unbroken line. |
| A report of a bad run | | "At the end: p99 6.3 ms, within the goal". |

## What can still be wrong

| case | what limits it |
| --- | --- |
| A loader has another thread look up the cache. | Spot checks. |
| A change is announced before a commit that we cannot see. | It is repeated after 1 s and 10 s, so the 2 s can be overshot. Past that, spot checks. |
| A cache leaves the query out of its key and hides its hits. | With a feed, positions. With none, nothing. |
| Two unnamed fleets list the very same machines, or one lists nothing at all and the other only seeds. | Only `fleet`. |
