# How a drop travels, and when it is confirmed

**The problem.** [The log](drop-log.md) makes a drop certain only while some server that has it stays up and in reach. Tests on real processes of 0.9.0 lost or delayed drops before that point, in four ways:

- `TB.DROP` answered as soon as a frame was handed to a socket, and a clean stop closed its links with frames still queued.
- Drops shared sockets with values, and waited up to 6.6 s behind them.
- A burst's frames overtook each other, and the receiver threw the early ones away.
- A live peer's redial waited behind those of dead peers, for up to 8.4 s.

Drops also cost too much in a large fleet. A first design for that is below. [What was built](drop-tree.md) differs from it in several ways.

## Confirming

| option | verdict |
| --- | --- |
| Answer on sending, as 0.9.0 did | A machine that is lost takes a confirmed drop with it. |
| Wait for every peer | Rejected on paper. One paused server would fail every drop in the fleet. The `drop` command does wait for all. |
| Wait until a peer answers or its link closes | Rejected on paper. That takes up to 4 s, and pages behind the reply on the same connection would miss their deadlines. |
| **Wait for one peer, of another zone if one is in reach** | Kept. One answer from another zone covers the loss of the server and of its zone. |

Patience runs from the last acknowledgement, and not from each call. So a burst is paced by its fastest peer and gets no error. After 1 s of silence, calls fail at once until a peer answers. Other zones get 250 ms, since a lost zone must not fail every drop.

A server with no live peer still confirms alone. It cannot tell a cut from the crash of its last peer, and the survivor of two must go on taking drops.

A clean stop waits until every linked peer has shown that it has heard the log. After 2 s one peer is enough, and after 10 s it stops with a warning. A job that has yet to meet its first peer waits for that too.

## Keeping clear of values

| option | verdict |
| --- | --- |
| A priority queue in the process | Rejected on paper. The queue that mattered was the 1.5 MB in each kernel buffer. |
| Keep values off one of the two links that each pair has | Rejected on paper. That link is how asks get round a cut or a backlog, hubs and feeds use both, and a peer of 0.9.0 would fill it anyway. |
| A third link for every pair | Rejected on paper. It adds half as many links again to an idle fleet of 1,000, which already has too many. |
| **A third link once a pair has exchanged 64 KB** | Kept. A pair that has sent less has no queue to speak of. |

One link can be cut alone. So once that link has been silent for 200 ms, frames also take an ordinary link. The log makes the copies harmless.

## What it cost

Three real servers in two zones, on four cores of a busy machine, with one client. The releases ran in turn, three times each.

| | 0.9.0 | now |
| --- | --- | --- |
| `TB.DROP` of one key, median | 0.21, 0.22, 0.13 ms | 0.36, 0.33, 0.27 ms |
| The same, slowest 1% | 3.8, 2.4, 1.4 ms | 4.5, 4.8, 5.1 ms |
| `TB.DROP` of 1,000 keys, median | 9.6, 9.1, 5.0 ms | 10.6, 9.6, 9.2 ms |
| A clean stop after those, with few entries | 0.09, 0.08, 0.07 s | 0.12, 0.11, 0.10 s |

That is over loopback. Between real zones, add their round trip. A pair of servers that use each other has three sockets in place of two.

Four servers and two controllers, in two zones, rolled from 0.9.0 to this design and back, one process at a time. They took 4,052 drops that no feed named, and refused none. None of 204,470 reads gave a value over 2 s after its drop.

## A thousand servers: the first design

The aim is that 1,000 drops a second cost each of 1,000 servers about 100 segments a second. A drop then cost each server 19 segments among 12 servers, and 74 among 48. What follows was written before any of it was built or measured.

Offers do two jobs. They repair losses, which a few partners could do. They also prove to an asker that a peer has heard the asker's drops, which is needed of every peer that is asked. If offers are only thinned, that proof grows old, every peer's values are refused, and the backends take the load. So the proof must be replaced first.

1. **Prove by marks.** A root numbers the states of its own log, ten times a second. A server *holds* a mark once its log includes the root's at that mark. It learns that from its parent's batch, when nothing is missing. Acknowledgements tell each server up to which of its own positions a mark reaches. A reply carries the newest mark that its sender held as the ask arrived. That takes the place of `Hearing.through`, in 16 bytes and no frame. Two servers with no mark in common fall back on an offer.
2. **Send batches through two trees.** Each cell has a head in each tree, chosen by rendezvous hashing, and the heads have a root. The trees share no head, and their roots are in different zones. A drop goes up at once, and the root sends a batch down every 100 ms. So one dead or slow server delays no drop. The head of another zone's cell gives the acknowledgement.
3. **Repair by gossip.** On each tick a server compares logs with two peers in turn, and with any peer that it has just met. It sends a digest for each of 256 buckets of streams, and then offers only the buckets that differ. That also ends the 196 KB that each server now offers a newcomer, once deploys have filled the log with 8,192 dead streams.
4. **Prove a drop's age.** Four hops at a guessed 250 ms would use half of the 2 s. So each frame echoes the receiver's last clock reading, and how long the sender has held it. That bounds the time on the wire, and a frame with no such proof ends its values at once. It replaces hop counts, `OVERDUE` and `UntimedRuns`.

By count, a leaf gets ten batches a second from each tree and answers each, so it has about 40 frames. A head of 64 has about 1,300 frames and 5 MB a second. The mean is about 80.

**Why it was not built at once.** A mark takes four hops to reach a server, and a server refuses all of a peer's values when their proof is 2 s old. So a stall at the heads could send the whole fleet's misses to the backends. That window must first be counted from when a drop was heard, and be made longer. It must be tried on a large fleet. And 0.9.0 needs today's frames, so a release would carry both ways. The link for drops and the acknowledgements above suit either way.

| also considered | verdict |
| --- | --- |
| Only gather drops for longer | No gain when each server makes one drop a second. |
| Offer only to peers that were asked lately | It helps an idle fleet alone. Under pages, a server asks nearly every peer. |
| The dropping server vouches for all who acknowledged | A drop would cost each server 3 frames at any size, but that is 3,000 a second. |
| One collector for the fleet | It would send about 70 MB a second. |
| Gossip alone | It needs about ten rounds, and gives no proof that fits in a reply. |
| Forget streams that have been still for a day | Unsafe. A disk may come back later, having missed a stream's end. |
