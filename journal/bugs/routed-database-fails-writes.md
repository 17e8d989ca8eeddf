# Behind a routing DataSource, evicting writes to another database failed

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 20 of 20 writes to the second database rolled back.

**Cause.** One bean was taken for one database, so the row went where there was no change table.

**Fix.** A routing source counts as several databases: its evictions are queued, and nothing is renewed. No row goes on a connection with another URL.

**Cost.** Such an app's caches last under 2 s, even with `watch`.

**Test.** `AppSetupsTest.aWriteThatIsRoutedToAnotherDatabaseCommitsAndNothingLasts`.
