# Debezium's column settings hide writes from the feed

**Found by** an independent, model-run test of the Kafka feeds. With a hashed key, 97 of 97 reads were stale.

**Cause.** The feed took the hash for the key. An update that the connector skips is not counted in its transaction either.

**Fix.** The feed tests the connector, and again whenever a slot has a new sender, since settings change only at a restart.

| setting | how it shows |
| --- | --- |
| A masked or shortened key | The event's schema marks it. With no schema, a text key must equal the record's own key, to which Debezium applies no mask. |
| `skipped.operations`, `skip.messages.without.change` | A trial probe also moves its row's key and makes an update that changes nothing. Its transaction must have six events. |
| A table that left the include list | No event of that table has come since the restart. Until one does, the feed vouches for nothing. |

**Tried and failed.** At first the feed went on vouching until PostgreSQL's statistics counted a write that had no event. A session adds its counts up to 10 s late, or later if it stays busy, and that write was stale meanwhile.
Matching counts to events also caused [three](restart-resets-debezium-feed.md) [more](rollback-resets-debezium-feed.md) [bugs](spare-events-hide-uncaptured-table.md). That check is deleted.

**Also considered.** Reading the settings from Kafka Connect. Debezium Server and some hosted connectors have no such API. Where there is one, it gives out the connector's password and takes orders, so every reader would need a way in to it.

Reading a quiet table to see that it is unchanged would need a right to it and a lock on it, and would not suit a large one.

**Cost.** A restart of the connector drops the entries. After that, or after a reader starts, a quiet table leaves its backend with no long-lived hits until it is written.
`captures_publication` avoids both where the publication is the connector's list, since the feed sees a publication change at once.

The SQL must be run again. Three set-ups that may be harmless now lose their long-lived hits: a text key outside the primary key with no schemas, `skip.messages.without.change` with no excluded column, and skipped deletes on a table that has none.

**Tests.** `MaskedKeyTest`, `ConnectorWatchTest`, `DebeziumTest.aConnectorThatIsEditedToLeaveWritesOutStopsTheFeed` and `noWriteIsMissedOnceItsTableIsTakenOffTheConnectorsList`.
