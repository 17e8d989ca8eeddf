# A restored Kafka used a server's position again

A broker that goes back to a cold copy gives out the same leader's epoch and offsets again. A relay then went on from the position of a server that had been away, and that server missed the writes made just after the restore.

| the relay | now |
| --- | --- |
| Saw the topic go back | Replays nothing, and takes another epoch. |
| Started later | A position also holds 18 bits of the hash of the last probe in the first partition. A server whose probe the relay never read is reset. |
| Was paused or cut off throughout | After 5 s of silence it connects again, and reads each partition's last record once more. Another record in that place is a loss. |

Two other designs were thought through and not built. A hash in every partition's offset leaves too few bits for the offset. An epoch that running relays pass to new ones would empty the cache whenever a sole relay restarts.

**Cost.** A feed remembers 1 MB of probes, so a server that has been away for about an hour is reset. A relay that starts after a restore has the first epoch, so servers that move between it and one that saw the restore lose their entries.
A restore that leaves the first partition as it was is seen only by a relay that was running. `KafkaRestoreTest` has the three cases.
