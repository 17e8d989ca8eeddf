# A restored Kafka used a server's position again

A broker that goes back to a cold copy gives out the same leader's epoch and offsets again. A relay saw the loss, but its new reading had the same epoch and replayed the last minute.
So it went on from the position of a server that had been stopped meanwhile, and that server missed the writes made just after the restore.

After a loss, a reading now replays nothing. If the topic is still behind what had been read, the feed also takes another epoch.

**Cost.** A relay that is restarted later goes back to the first epoch, so servers that move between it and the others lose their entries. Restart all relays together after a restore.
A relay that never saw the topic go back still cannot tell. `KafkaRestoreTest` has both cases.
