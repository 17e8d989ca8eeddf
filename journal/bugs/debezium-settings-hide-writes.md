# Debezium's column settings hide writes from the feed

**Found by** an independent, model-run test of the Kafka feeds. With a hashed key, 97 of 97 reads were stale.

**Cause.** The feed took the hash for the key. An update that the connector skips is not counted in its transaction either.

**Fix.** An event whose schema marks its key as masked or cut short resets the feed. **Still open:** events with no schema, and `skip.messages.without.change`. Nothing in the topics shows those, so a fix must read the connector's settings from Kafka Connect, whose address the feed lacks.

**Cost.** Each event's column names are parsed.

**Test.** `MaskedKeyTest`.
