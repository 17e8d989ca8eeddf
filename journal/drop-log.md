# Drops as a log that every server holds

**The problem.** In 0.7.0 only the dropping server held a drop. It told each peer, lodged what went unheard with two deputies, and made a drop again if a home heard late. A gateway answered for its whole cell.
That led to many [bugs](bugs/README.md), and most fixes added one more rule. Eleven tests of drops were expected to fail, most of them for two reasons:

- Three servers at most could tell an absent server, and only if they knew of it.
- A server that had heard a drop still took the old value from a peer that had not, and its feed then renewed that value.

## Options

| option | verdict |
| --- | --- |
| More rules: drops by name, to every gateway, with unheard zones kept on the map | Built first. It mended six bugs of delivery, and none of the eleven tests. The map's part stays. |
| Drops as records in the backend's feed, or in a log on the relays, with renewal depending on that log | Rejected on paper. Most feeds cannot be written, and the backends that rely most on drops have no feed. Relays are optional and keep nothing on disk, so losing them would end every backend's hits, and a drop would wait for a relay or fail. |
| Renewal only while every peer, or a majority, has lately been heard from | Rejected on paper. With every peer, one crashed server ends the fleet's hits. With a majority, the same happens in a cell of two, and a drop on the smaller side is still lost. |
| Each value carries the time of its fetch, to compare with each drop's time | Rejected on paper. A stamp has no room for a second time, and once a drop's key is forgotten no old value could pass between peers. |
| **Every server holds every drop, and trusts a peer only as far as that peer has heard** | Kept. |

## The design

The offers to every peer that are described here have since given way to [a tree](drop-tree.md).

One process's drops in one backend are a numbered stream, so one number for each stream says what a server has heard. Four times a second, a server offers its numbers to each peer and gateway that has not yet confirmed them, and sends what is missing.
The confirmation is also the proof that a peer's value needs. With no proof for a key, the value is not renewed, and its evidence ends at the drop. If a peer is over 2 s behind, none of its values for that backend are taken, and the miss goes on to the next place.

So a server that has heard a drop holds no lasting value from before it, and can get none. A server that took the old value earlier ends it on hearing. Nothing needs to be taken back, which removed the deputies, the repeats, the list of expected servers and the special case of a new cell.
No lookup waits for any of this, and a crashed server or controller costs no hit.

Kept drops stay. A kept cache must say what its entries have heard, and a fleet that restarts as a whole must not forget what an absent server is owed. `OlderPeers` speaks to 0.7.0, and can go when that release is refused.

## What it gave

- All eleven tests pass.
- `ReplacedValuesSimulationTest` now also restarts, crashes and isolates servers, and spoils links, beside mixed bounds, edits, lagging replicas, two zones and no feed. It passes on 300 seeds, of which 24 run by default. With the rule of trust taken out, 12 of 120 seeds fail.
- Four real servers in two zones went from 0.7.0 to this design and back, with drops at each step, also while a server was stopped or paused. None of 25,600 reads gave a dropped value.

## Wrong guesses

- The first run of those 300 seeds failed 50 times. A restarted server passed over old drops, since it held no value that they could end. A longer bound then let it read those values from a lagging replica. Old drops now bar values even when they end none.
- A frame that had stalled for over 4 s was not sent again as overdue, on the guess that its values had ended anyway. They had been renewed all that time.
- Ending the evidence of a value that the peer had just fetched cost a hot key its hits at a slow backend. For a second after a drop, such a value now keeps its evidence, but is not renewed.
- Other servers' bursts pushed a server's own unsent drops out of its log, and the whole cell gave up its entries. All drops now count toward the next frame.
- An independent test of the first build found seven more bugs, four of them beside servers of 0.7.0.

## What it costs

These are worked out, and not measured.

- While drops flow, each server sends each peer, gateway and visitor an offer four times a second, and gets an answer. An offer takes 26 bytes, and 24 more for each stream that has grown. With no drops it sends nothing.
  At 40 servers and 1,000 drops a second in one backend, that is about 150 KB/s for each server. At 1,000 servers and 10,000 drops a second, it would be about 8 MB/s, and would need a digest.
- At first 4 MB held the whole fleet's drops, where 0.7.0 had that much for each server. So a server that was away gave up its entries sooner. Each stream now has 4 MB, and all share 32 MB, oldest out first.
  Taking from the largest stream would have let thousands of dead streams squeeze the live ones. The test is `DropLogLimitsTest.aReturningServerKeepsItsEntriesThoughEachOfItsPeersDroppedManyKeys`.
- A log passes on 8,192 streams. A server that was away while that many others grew gives up its entries. If it returns with streams that the fleet has forgotten, the fleet gives up those backends' entries too.

## What no design can mend

**A server that no peer can reach.** Take two histories. In the first, server A crashes. In the second, A is cut off from B, and takes a drop. B receives the same bytes in both, from its feed and from everyone else, so B does the same in both.
Either B serves the dropped value in the second history, or B loses all its hits in the first. Making A refuse the drop does not help, since the write has been made.

**Everyone who heard is gone.** B is stopped, with its cache. In the first history, the other servers crash. In the second, they hear a drop or reach a verdict, and then crash. Nothing that is left differs, unless each drop is written to a disk.
B could discard its cache in both histories, but that is the only cache which the fleet has left. It [now does](bugs/clean-stop-skips-roll-call.md), so this remains only for a B that kept running while it was cut off.
