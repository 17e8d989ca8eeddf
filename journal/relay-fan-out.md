# What it costs to send every change to every server

At 1,000 servers and 20,000 writes a second, relays send 20 million keys a second. In 0.4.0 a relay walked its log and encoded each key again for every reader.

`./tailblame micro fan-out` runs one relay with two event loops and 100 backends, and readers that poll as servers do but have no cache. Keys are random, of up to 8 digits. These
are single runs on 32 shared cores of a Xeon virtual machine, at a load average of 75 to 150, so trust the processor times more than the delays. 0.4.0 ran the same
class against its own jars. The runs of 250 and 1,000 busy servers had a young generation of 4 to 6 GB.

| servers | writes a second | relay, % of a core: 0.4.0 | now | each reader now, % of a core |
| --- | --- | --- | --- | --- |
| 1,000 | 0 | 37 | 32 | 0.08 |
| 100 | 20,000 | 25 | 12 | 0.22 |
| 1,000 | 20,000 | 108, and sent only 38% | 62 | 0.21 |
| 20 | 200,000 | 52 | 7 | 1.2 |
| 100 | 200,000 | fell behind | 20 | 1.0 |
| 250 | 200,000 | not run | 39, while still catching up | 1.3 |
| 1,000 | 200,000 | not run | not reached | |

The last row needs over ten cores for the readers alone, and they got 55,000 keys a second each. From the rows above, it would take about 1.6 cores of relays and 1.6 GB/s,
so the network decides: four to eight relays. A server with a cache pays more than these readers: `micro storm --zipf 0.5` gives 0.82 µs a change with every key cached,
which is 1.6% of a core at 20,000 writes a second and 16% at 200,000. That is what binds next, and only sending a server fewer keys would cure it.

## Changes

| change | gain |
| --- | --- |
| Pack each upstream answer once, and copy bytes to readers | Nearly all of the table's. A change also takes its length plus 1 byte, not plus 64, and there is no limit of 16 MB for each backend. By arithmetic, a 1 GB heap holds about 20 minutes at 20,000 writes a second, so a restarted server can catch up. The price is that repeats are dropped only within 100 ms. |
| Send only what moved since the link's last poll | A quiet tick of 20 backends is 61 and 101 bytes, where it was about 1,000 each way. It saved little time: the first row. Polls already shared one frame. |
| Cancel the watch on slow polls once all are answered | One wake-up in four. An idle server's feed thread, with 20 backends, went from 0.23% of a core to 0.21%. The whole process took 0.56% and 0.61%, leaving out the optimising compiler, which still took 0.4% and 1.2% a minute after the start. |

We had expected the idle path to be the waste. It was not: the cost was in encoding.

Two faults showed only when the readers starved. A relay queued answers for sockets that were not draining, up to 32 MB each, so it now waits until a link's last frame has gone.
And a reader with one relay repeated its slow polls, each of which kept the first answer's keys on the heap. A third scare was the harness's own: 1,000 readers in one small heap fell behind
while every thread looked idle, and a larger young generation cured it.

## Moving between relays

A reader used to stay wherever a fault had sent it, so a restarted relay got nobody back. Readers already held the relays in a random order, with a new link put in at a random place. Going back to the
first every 5 s was therefore enough, with no load reports. It costs one slow or empty poll each time while that relay is ill.

That would be harmful if a move could empty a cache, and a relay that has just started cannot answer for older positions. So a reset now counts as a refusal, and stands only
when every relay has refused, or the others have been silent or without evidence for 2 s.

The link is named `changes`, not `feed`, so that 0.4.0 and this release refuse each other by name. Speaking both would have kept the old codec only for an upgrade.
