# Values read under a policy that was made and dropped unseen stayed cached

**Found by** an independent, model-run test of the SQL databases. 10 of 10 rows stayed "not found" after the relay restarted.

**Cause.** The catalog ended as it began, so the epoch did too. A table that briefly hides the watched one is a twin.

**Fix.** A source's own change table puts 12 bits of the `CatalogSum` in its epoch. A fetch that sees another sum is not renewed. A separate feed's source takes no sum. There, if a watched table has row security, the epoch has the statistics' count of policies made. A new policy on any table then drops the entries.

A separate feed also renews nothing that was fetched once its evidence was 2 s old, since no reader saw the catalog then. Servers know such a feed by the kind in its positions. Entries from before the outage stay.

**Open.** A separate feed with a table owner's rights cannot know the rest. It stays a known issue, since a superuser's event trigger could. Take two histories between the same two looks. In one, a policy or a hiding table is made and dropped, and the source reads under it. In the other, nothing happens.
The catalog, the change table and the source's later answers are the same in both, and a separate feed sees nothing else.
A table that hides a watched table is also just a table that the source reads and `watch` does not list, which the promises already assume away.

What is left is a value that is fetched under such a change in the first 2 s after a look. A shorter limit would leave a slow feed with no hits, and any limit leaves a gap between two looks.
The count of policies can lag by 10 s, or while its session stays busy. Until then the two histories give the same catalog. A count of tables made would rise with every temporary table, so a hiding table is still unseen.
An event trigger would see both. It needs a superuser, and would be needed by nearly every user, since a new schema named after the user hides `public`.
Dropping all entries whenever no reader has looked for a while was also considered. Every restart of a lone relay would then empty the cache, and a change that is undone between two looks would still go unseen.

**Other tries.** The first fix passed its test and not the real case, since the fleet file's wiring hid the feed's position from the source. `ChangeTableFleetTest` now covers that.
Starting each reader as one that had been refused did nothing, since its start clears that flag. Setting the flag after the start passed the test of a hiding table, by resetting every server at each new reader.
It still missed the table when the same reader was only paused, and was not kept. Neither did that reader see a hiding table in another user's schema, even while the table existed: a separate feed cannot know as whom its source logs in.

**Cost.** With a separate feed, a key that is read during an outage of the feed is fetched once more after it. With a source's own, each fetch takes the sum. One such change in 4,096 goes unseen, and the rest of the epoch's hash has 26 bits, not 38.

**Test.** `TableModeTest.whatWasReadUnderAChangeThatNoReaderSawIsNotRenewed`; `ChangeTableTest.aPolicyThatComesAndGoesWhileNoReaderRunsStartsAnEpoch`; `ChangeTableFaultTest.whatWasReadFromATableThatHidAWatchedOneWhileNoReaderLookedIsNotRenewed`; `UnwatchedFetchesTest`; expected to fail: `aPolicyThatComesAndGoesInABusySessionStartsAnEpoch` and `aTableThatHidesAWatchedOneWhileNoReaderRunsStartsAnEpoch`.
