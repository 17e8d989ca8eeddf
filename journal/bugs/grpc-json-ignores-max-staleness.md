# JSON from reflected descriptors lasted under 2 s, whatever the feed or bound

Found by an independent, model-run test of the Spring, HTTP and gRPC fixes, and again by a model-run check of clients' requests. It got no lasting hits with a feed, `immutable` or `max_staleness`.

**Cause.** [The fix for a write to a new field](reflection-loses-write-to-new-field.md) marked every such value as ending at once.

**Fix.** Only JSON that leaves something out ends at once. The rest is renewed until the source's descriptors change, which it reports as a database reports a failover. So a hit is what a miss on that server would give, after a rename too. The value has an end, a day away, because no peer or later process renews such a value, and their descriptors may differ.

**Rejected.** Putting the descriptors in the dataset, which must be known before the service is reached. Asking for them every second, which loads the service for the sake of a name.

**Test.** `ReflectedJsonTest`.

**Cost.** Any change to the service's files ends that backend's entries, and the log gives a database's restart as the cause. Peers ask the key's home again every 2 s. Under `immutable`, an old name can last for a day.
