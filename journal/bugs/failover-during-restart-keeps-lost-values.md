# A kept cache outlived its database's failover

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** 20 of 20 undone values, still served 30 s after Redis had come back from a snapshot.

**Cause.** Under a separate feed, a failover showed only as a change between two looks of one process. A new process took its first look for no change.

**Fix.** `PairedFeed` tags each position with the run of the source's database. Shared memory, disks and peers all keep a position, so one change covers the three, and no format changes. Putting the run in the kept proof was the first plan, but the run is not known until a login succeeds, and peers would have needed a rule of their own.

**Cost.** A kept cache or disk is discarded for such a backend if its database has restarted. The feed is not asked until the source has logged in once.

**Test.** `PairedFeedTest`.
