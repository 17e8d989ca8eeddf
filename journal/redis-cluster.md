# How does a reader of a Redis Cluster know that its primary is still the primary?

A single Redis is watched by logging in again at its address. A cluster's clients go to each node's own address, so that shows nothing. A primary that is cut off from the other nodes answers reads until its node timeout, 15 s by default, and a forced failover replaces it at once. Following `MOVED` is therefore not enough: the old primary sends none.

## The survey

A successor is elected by a majority of the primaries, and takes a higher epoch. So each reader asks every node for `CLUSTER NODES`, takes each node's word for its own slots, and lets the higher epoch win. The source needs a majority. The feed needs every shard, since it can vouch for nothing without all their streams.

Each value is dated by the start of its survey, as a replica's value is by its heartbeat. That one step covers three races with no rule for any: a fresh read waits for a new survey, a value from an old primary cannot be renewed by a feed that has moved to the new one, and an entry with no feed ends in time. It costs such an entry up to 0.3 s of its 1.5 s.

Each shard is then the existing source and feed for one Redis, joined by `NamedLogs`. Jedis's own cluster client was not used, because it hides which node answered and when it last looked.

## Resharding

The first design (`f9a67199`) kept entries while slots moved, since `MIGRATE` names a key at both ends. A model-run test read 1.19 million times through reshards by `redis-cli`, failovers, pauses and kills, at 94% hits, with no wrong value.

It then found three wrong answers, each for as long as it watched. A move that is aborted hides the keys that had moved. Resuming it brings them back. Giving a slot away before its keys have moved deletes them. Redis 7.0 names none of those keys, and ten surveys a second cannot tell the last case from a quick, clean move.

So any change in the layout now resets the feed, and a value that is read after `ASK` is never renewed. That also deleted the rule for slots that two nodes claim. The cost is that nothing is cached for long during a reshard. A change that names a whole slot would keep the rest, but the feed's format has no such change.
