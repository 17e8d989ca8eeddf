# A fixed budget for upkeep

With no pages at all, 1,000 real servers of 0.9.0 never settled. Each used 0.21 cores, sent 5,500 segments a second and redialled 120 links a second. [Upkeep](../docs/internals/upkeep.md) describes what replaced that.

## How it was measured

- **The crowd:** real `Cell`s and engines on real sockets, about 30 to a JVM and to an event loop, on four cores in one network namespace. That leaves each server about 0.02 cores, and `tc` capped the loopback. It is several times harsher than the machines, which is its use.
- **The machines:** 1,000 servers of `thousand-zones`, 24 to a machine of 8 cores. Each machine's tunnel carries about 4,000 segments a second for each server.

Each figure is from one run, and is for one server.

## Keep the mesh, or dial on demand?

Dialling only the peers that are asked would give the smallest cost at rest. But a busy server asks nearly every peer within seconds, so the mesh forms anyway, and at the worst moment. A handshake also outlasts a peer's patience, and 0.9.0 needs the mesh.
That design was not built. An idle link costs about 3 KB of heap, 17 KB with TLS, and a heartbeat every three minutes.

## The steps

| step | where | result |
| --- | --- | --- |
| 0.9.0 | 180 in the crowd, all listed as seeds, at 40 Mbit/s | Never settles. After 70 s it has dialled 1,125 times, logged 730 lines, and lacks 132 of 179 peers. |
| Pings from a budget, with backoff | The machines | Never settles: 5,000 segments and 120 dials a second. |
| Quiet links, the census, a window of 32 for other cells | The machines | Never settles. 850 servers redial seven slow machines at 40 a second each. |
| The same, with a new roll call, and twice the wait on a late loop | 252 in the crowd | Links stop closing by 25 s, where 3 a second had gone on closing. Pings then keep the cores full for over 15 s. |
| A stalling server pings less | The same | At rest by 36 s. |
| Every dial through a window that adapts, and 12 s before a link closes | 180 in the crowd, as above | No link is lost, but 21 peers are still missing at 60 s. The queue was over the 2 s that a dial may take. |
| One ping a line while pongs are late, and 6 s for a dial | The same | The mesh is whole at 46 s, after 134 dials, and at rest by 61 s, with 30 segments a second. |
| The same | The machines | **At rest after 50 s: 0.018 to 0.022 cores, 178 segments a second, no dials, 1,200 files.** |

Twelve servers of that scenario send about 70 segments a second each and use 0.02 cores, not counting the compiler. So nearly all the processor time that is left is the cold code of ticks, feeds and reports, and none of it grows with the fleet.

Three more faults showed on the machines. Their fixes were measured only in the crowd and in tests.

| fault | cause | fix |
| --- | --- | --- |
| Rest rose to 230 segments after two minutes. | Links that opened together sent their heartbeats together. | The first heartbeat comes at a random time. Probes were halved, to two a second. |
| A zone that was cut for 30 s came back with 15 s of storm, at 2,700 segments a second. | The sweep, below. | It is gone. In the crowd, a pause of 30 s closes about a third of the links to that zone, where it had closed most. |
| A killed zone's window had 17% slow pages. | Each of 333 closes rebuilt the homes and walked all peers, which was 85% of a close's time at 252 servers. Refused dials went at 40 a second. | Eight rebuilds a tick, no walk, and 8 dials a second. |

## What failed, and wrong guesses

- **Pings were not the main cause at 1,000.** They were at 60, where the loop of slow pongs was the whole fault. At 1,000 it was the start: each accepted link was answered with the whole cell and a policy, and was announced to every other cell.
- **I tested with one seed, and a fleet file may list every server.** Seeds and a server's own cell went round the first window, so that window did nothing on the machines.
- **A window whose places expire is only a rate.** At 32 places for half a second, a slow network still got 64 dials a second from each server, and most pairs crossed and kept two links. It has to shrink when handshakes are slow.
- **A budget is not enough if it is generous.** Three lines of 32 pings a second, at five segments each, kept a starved crowd busy long after its links were up.
- **Sweeping a lost zone did harm** ([upkeep-zone-sweep.patch](upkeep-zone-sweep.patch)). Each peer that stopped answering put eight of its zone in doubt, which found 333 within 25 s. But the pings made every link close, so all had to be dialled again. A busy server finds dead homes by asking, and an idle one has no need to.
- **Holding a silent link for minutes** would save those dials too. But TCP doubles its wait to resend, so after a cut of 30 s the link would stay silent for 20 s more. Hence 12 s.
- **A slow pong still earns one ping at once,** but only a spell's first. Otherwise a peer would be passed over for up to a tick after each stall.
- **The loop of pongs had been teaching patience.** Without it, two servers 45 ms apart took 1.5 s longer to pool. `RoundTrips` now gives its first samples more weight.
- **Heartbeats from the dialler alone** would halve them, but then a server that is cut off could take a quarter of an hour to notice. They stay on both ends.

## What it costs

- A dead peer that is asked nothing is found within 210 s in a large fleet, where it took 20 s. Its spares are replaced that much later.
- A link in use that is cut alone is replaced after 12 s in a large fleet, and not 4 s.
- A large fleet that starts all at once takes 30 to 50 s to link up, and serves meanwhile.
- Sixty idle servers send more than before, since each probes and follows a parent for drops. With the network capped at 12 Mbit/s they use 2.2, against 1.3.

## What is left

- A zone whose links were all in use must still dial them all when it returns. That is about 1.5 core-seconds for each server at 1,000.
- Those sixty servers fill their 12 Mbit/s for 15 to 20 s after a paused zone returns, in two runs of two, and the aim is 10 s. A fleet of that size still closes links after 4 s, and dials without a window. With no cap, 72 servers in the crowd took under 10 s.
- Every answer draws a heartbeat if nothing follows it, so a lone ask or probe takes five segments where three would do.
- The ranking has 16,384 slots, which is 16 for each of 1,000 servers. So shares of keys differ by about a quarter, and more in a larger fleet. Changing that would move keys between releases.
