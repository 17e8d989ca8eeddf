# Values read under a policy that was made and dropped unseen stayed cached

**Found by** an independent, model-run test of the SQL databases. 10 of 10 rows stayed "not found" after the relay restarted.

**Cause.** The catalog ended as it began, so the epoch did too. A table that briefly hides the watched one is a twin.

**Fix.** A source's own change table puts 12 bits of the `CatalogSum` in its epoch. A fetch that sees another sum is not renewed. A separate feed's source takes no sum. There, if a watched table has row security, the epoch has the statistics' count of policies made. A new policy on any table then drops the entries.

A separate feed also renews nothing that was fetched once its evidence was 2 s old, since no reader saw the catalog then. Servers know such a feed by the kind in its positions. Entries from before the outage stay.

**Second fix, for a `postgres` source with a separate feed.** The argument below is about the feed alone, and that source can see for itself. It cannot compare sums with the feed, which has another user and knows no query. It needs no agreement, though, only order:

- Each fetch lists the policies on what its query names, and any view that hides a watched table. The query's locks hold those in place.
- The source remembers the snapshot in which it first saw that list. A position counts ended transactions, so it shows whether the feed has looked since.
- An object that was there before that look, and is there now, was there for the look. It is then in the epoch, and dropping it ends the epoch. Only then is the value renewed.
- The feed does not see a table that hides a watched table, so what is read from one is never renewed. Putting every namesake in the epoch was the other choice, but each new tenant's schema would then drop the entries.

This fix too first passed its tests and missed the real case, since a paired source is given no position. `Batch.feedPosition` now gives it, and the tests pair their source.

With no policy and nothing hidden, the list is empty and nothing waits. Otherwise the first fetches of each epoch, for about one round, are fetched once more. A table that only a function reads is not listed. The list costs PostgreSQL [about 0.1 to 0.2 ms a fetch](../miss-cost.md#keeping-postgresqls-plan).

**Open, for an HTTP service or a loader.** A separate feed with a table owner's rights cannot know the rest. Take two histories between the same two looks. In one, a policy or a hiding table is made and dropped, and the source reads under it. In the other, nothing happens.
The catalog, the change table and the source's later answers are the same in both, and a separate feed sees nothing else.
A table that hides a watched table is also just a table that the source reads and `watch` does not list, which the promises already assume away.

What is left is a value that is fetched under such a change in the first 2 s after a look. A shorter limit would leave a slow feed with no hits, and any limit leaves a gap between two looks.
The count of policies can lag by 10 s, or while its session stays busy. Until then the two histories give the same catalog. A count of tables made would rise with every temporary table, so a hiding table is still unseen.
An event trigger would see both. It needs a superuser, and would be needed by nearly every user, since a new schema named after the user hides `public`. Making one wherever the set-up happens to run as a superuser would be a harm: every dump would have it, and the database's owner could no longer restore that dump.
A lock that the reader held between looks would make each policy wait for a look. It would also hold up every migration, and the writes behind it, for as long as a reader was paused.
Dropping all entries whenever no reader has looked for a while was also considered. Every restart of a lone relay would then empty the cache, and a change that is undone between two looks would still go unseen.

**Other tries.** The first fix passed its test and not the real case, since the fleet file's wiring hid the feed's position from the source. `ChangeTableFleetTest` now covers that.
Starting each reader as one that had been refused did nothing, since its start clears that flag. Setting the flag after the start passed the test of a hiding table, by resetting every server at each new reader.
It still missed the table when the same reader was only paused, and was not kept. Neither did that reader see a hiding table in another user's schema, even while the table existed: a separate feed cannot know as whom its source logs in.

**Cost.** With a separate feed, a key that is read during an outage of the feed is fetched once more after it. With a source's own, each fetch takes the sum. The rest of the epoch's hash has 26 bits, not 38. One such change in 4,096 matches the 12 bits, so a source now accepts only the first sum that matched in an epoch. That leaves one in 4,096 of the changes that are in force at a server's first fetch of an epoch.

**Test.** `OverlaysTest`; `TableModeTest.whatWasReadUnderAChangeThatNoReaderSawIsNotRenewed`; `ChangeTableTest.aPolicyThatComesAndGoesWhileNoReaderRunsStartsAnEpoch`; `ChangeTableFaultTest.whatWasReadFromATableThatHidAWatchedOneWhileNoReaderLookedIsNotRenewed`; `UnwatchedFetchesTest`; expected to fail: `aPolicyThatComesAndGoesInABusySessionStartsAnEpoch` and `aTableThatHidesAWatchedOneWhileNoReaderRunsStartsAnEpoch`.
