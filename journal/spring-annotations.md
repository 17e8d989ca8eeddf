# Can Spring's cache annotations keep the 2 s promise, with no change to the app?

An app on Caffeine evicts only on the instance that wrote. The aim was that it changes a dependency and properties, and three instances of it then serve nothing 2 s old.

## Who runs the load

A loader of ours runs on our threads, under a deadline, and may be refused. An annotated method cannot: it needs the caller's transaction and security context, and may take 10 s. Handing each `Source.fetch` back to a waiting caller would have kept pooling's code path, but a home cannot run a method whose arguments it does not have, so there would be nothing to pool. So these caches have no source. `AsideCache` reads entries, dates what the caller loaded, and counts the wait as blame. That costs them pooling, refresh and spot checks. A time to live of 10 minutes stands in for the last.

## Where the eviction's row goes

Spring's cache interceptor is outside its transaction by default, so `Cache.evict` is called after the commit. Options, of which only the last was built:

| option | why not |
| --- | --- |
| Put the transaction outside the cache | Every hit on a `@Transactional` method would take a connection, and a service with a class-wide writing transaction would store nothing. |
| Wrap each evicting method in a transaction of ours | It changes when the app's writes roll back. |
| Commit an intent before the write, and clear it after | A slow writer looks like a dead one, so an intent can never safely expire. |
| A second copy of Spring's interceptor, inside the transaction, that sees only evictions | Built, and later [cut down to run none of the app's code](bugs/apps-code-runs-before-commit.md). |

A test compares the `xmin` of the row and of the write, on Spring Boot 3.5 to 4.2, since the order of the two advisors rests on the order in which their beans are defined.

Whether a cache can be trusted is read from the annotations at the start, and not learned from calls. An instance that never ran the unsafe method would otherwise go on renewing.

## Values

Caffeine takes any object, so requiring `Serializable` would be a change of code. Keeping every object on the heap would leave the allocator nothing to move. So plain data becomes bytes, through Kryo, and anything else stays on the heap behind a ticket in the store.

Kryo's defaults are not safe for this. It copies a subclass of `ArrayList` without the subclass's fields, and skips transient ones. So the JDK's classes are listed one by one. The first list trusted all of `java.time`, and a test then showed a `ZonedDateTime` in a repeated hour coming back an hour out.

Processor time of one call through the annotation, in µs, three runs each, on two cores of a busy machine:

| | Caffeine | tailblame |
| --- | --- | --- |
| Hit, one record | 0.38, 0.30, 0.37 | 2.2, 1.7, 1.9 |
| Hit, a list of 200 records | 0.34, 0.31, 0.37 | 58, 49, 63 |
| Miss, one record | 1.2, 1.3, 1.0 | 5.3, 5.9, 6.1 |
| Miss, 200 records | 43, 23, 21 | 194, 187, 159 |

The worst gap is the large hit, which builds about 2,000 objects where Caffeine returns a reference. Keeping decoded copies of hot values on the heap would close it, at the cost of memory outside the capacity. That was not built.

## What a first model-run test found

Three processes under kills, pauses and a restart of the database gave 114,000 right reads. But four usual kinds of code gave wrong hits for as long as they were watched, and each is now mended and tested:

- Spring commits after a checked exception, and evicts nothing. The inner interceptor now evicts then too.
- A watched column was trusted for any key that began with a plain value, such as `#id + '-' + #currency`. The key must now begin with the method's own first argument.
- A copy lost identity: a constant no longer equalled itself, and an object that was held twice became two. Such values now stay on the heap.
- A deploy that added `watch` sent evictions to a table that the old instances did not read. They now go to both.

A cached call on another thread, to a cache with a longer bound, still cannot be seen. The manual says so.
