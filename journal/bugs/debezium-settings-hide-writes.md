# Debezium's column settings hide writes from the feed

**Found by** an independent, model-run test of the Kafka feeds. With a hashed key, 97 of 97 reads were stale.

**Cause.** The feed took the hash for the key. An update that the connector skips is not counted in its transaction either.

**Fix.** The feed tests the connector, and again whenever a slot has a new sender, since settings change only at a restart.

| setting | how it shows |
| --- | --- |
| A masked or shortened key | The event's schema marks it. With no schema, a text key must equal the record's own key, to which Debezium applies no mask. |
| `skipped.operations`, `skip.messages.without.change` | A trial probe also moves its row's key and makes an update that changes nothing. Its transaction must have six events. |
| A table that left the include list | PostgreSQL's statistics count a write, and no event of that table has come since the restart. |

**Still open.** A session adds its counts at most once a second, and after 10 s if it then idles. Until then "the table is quiet" and "it was written and left out" give the same records and the same catalog.
To wait for an event of each table after each restart would close that, and leave every quiet table with no hits.

**Also considered.** Reading the settings from Kafka Connect. Debezium Server and some hosted connectors have no such API. Where there is one, it gives out the connector's password and takes orders, so every reader would need a way in to it.

**Cost.** The SQL must be run again. Three set-ups that may be harmless now lose their long-lived hits: a text key outside the primary key with no schemas, `skip.messages.without.change` with no excluded column, and skipped deletes on a table that has none.

**Tests.** `MaskedKeyTest`, `ConnectorWatchTest`, `DebeziumTest.aConnectorThatIsEditedToLeaveWritesOutStopsTheFeed`. Open: `ProbeTableTest.aWriteIsCountedAsSoonAsItCommits`.
