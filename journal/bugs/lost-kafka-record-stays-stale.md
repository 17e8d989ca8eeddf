# A service that died before sending its record left the old value cached

With `proof: service`, the record follows the commit. A crash between the two leaves a write that is neither acknowledged nor announced, and nothing bounded how long the old value stayed.

The first idea was the time to live that Redis's entries have. But such an entry cannot be renewed by a peer, kept through a restart or given a carried value, so every copy in a pool would have lasted 2 s.
Instead the keys are dealt into 1,024 slices by hash, and the feed names each slice once an hour, as it would a group. That needs no new message, and no setting on the servers.
The turns go by each probe's timestamp, compared only with its own sender's last. If each relay went by its own clock, a server that moves between relays could pass a slice on neither.

**Cost.** Each key that is being read is fetched once more an hour. Readers whose clocks differ by seconds each add another fetch. The backend also pays for groups: 4 MB, and one more comparison on each hit.
