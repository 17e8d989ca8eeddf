# The roll call in a large fleet

**The problem.** [The roll call](quarantine.md) had only run in fleets of a few servers. Every tick walked all peers several times under the pool's lock, and rebuilt the roll to see whether it had changed. A server that restarted or woke asked every peer for a proof, which has 16 B for each stream of drops, and for each server on a roll. A profile of 1,000 real servers whose links were flapping put the walks at about 15% of the peers' loop.

## What changed

| change | what it saves |
| --- | --- |
| A tick looks at 64 peers, in a random order. | The walks. The roll's timers are still walked, once in 10 s. |
| A question tells its receiver as much as an answer would. A member lists a peer before it first asks. | Two thirds of the frames at a start. |
| Only a gain is news. A server that has stopped vouching tells nobody. | Two rounds with every peer after each pause. |
| A server asks for four proofs at once. | Nearly all the bytes after a pause or a restart. |
| When no peer vouches, 16 servers hear all the others, and the rest guess 16 times and then once a tick. | Nine tenths of the bytes after a crash of all. |
| A peer of another lineage is counted with no proof. | Proofs that could settle nothing. |
| The roll is written when it changes, at most once in 64 ms for each KiB. | A write and a sync for each peer that comes. |

We measured the changes together. The second column gives each one's share by which event it acts on.

`RollCallCostTest` with `-Dservers=300` gives these means for each server, in simulation. Each server has one stream of drops.

| event | before: frames, bytes, proofs | after |
| --- | --- | --- |
| At rest | 0 | 0 |
| The fleet starts | 1,794; 54 KB; 0 | 651; 22 KB; 0 |
| A zone of three is paused for 3 s | 438; 472 KB; 95 | 4; 7 KB; 1 |
| A zone restarts | 665; 658 KB; 99 | 319; 31 KB; 2 |
| Every server crashes | 1,196; 2,910 KB; 299 | 885; 204 KB; 22 |

## What still grows

Each pair of processes exchanges lineages, so a start costs each server about two frames for each peer, at 256 questions a second. Each of the 16 servers that hear all the others takes in a proof from every peer, which is 144 MB at worst for 1,000 servers with full logs.

We considered two ways round that, and built neither. A digest of the log saves nothing while drops keep coming, since no two logs are then equal. Passing on whom a server has heard would end a roll call in a few rounds, but it is a new rule of proof, and the model would have to show it.

A roll of 4,096 servers takes 64 KB. Shared memory has over 3 MB for notes. A disk has a 96th of its size, so one of 8 MB holds that roll. A roll that finds no room ends its lineage, which is safe.

A fleet of 1,000 can take a minute to form its links. So a server with no disk now waits 10 s longer for each hundred peers before it gives its entries up.

A power cut of 1,000 machines will often leave one dead, and the rest then discard their disks. Only a drop that is confirmed by a quorum would mend that.
