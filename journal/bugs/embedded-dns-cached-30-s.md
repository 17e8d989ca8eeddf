# An embedded cache followed a DNS name 30 s late

**Found by** a model-run review of the manual's caveats. After a name moved, an embedded cache of 0.7.0 read the old HTTP address for 26.9 s.

**Cause.** The JVM keeps each answer for 30 s. The sidecar's launcher lowers that, but an app's does not.

**Fix.** The JVM's cache tells capitals from small letters, and DNS does not. `UncachedNames` looks each name up in another of 63 spellings every second, in the background. While that answer lacks one of the JVM's addresses, it is used, and database drivers are given an address. The same move, made in a real hosts file, then took 0.6 s.
A spelling counts only once one has agreed with the plain name, in case a system heeds case in its hosts file.

**Rejected.** Setting the JVM's property, which changes the whole app, and is read only before its first lookup. A resolver of our own, which would not follow the system's rules.

**Left.** A name with under five letters has too few spellings. The names that [Kafka's brokers advertise](embedded-feed-stays-with-old-kafka.md) and the links between servers still use the JVM's cache.

**Cost.** One DNS query a second for each name in use, as in the sidecar.

**Test.** `UncachedNamesTest`, against a model of the JVM's cache. `aMoveOfANameWithFewLettersShowsWithinASecond` is expected to fail.
