# One rule for what a server kept

**The problem.** In 0.9.0, kept values were served unless some rule withheld them. Fourteen scripts on real servers found ways past those rules, or waited for nothing. The seeded simulation had found none of them, since it had no wrapped or full logs, missing disks or new servers. [The manual](../docs/internals/drops.md) has the protocol that replaced the rules. It is close to the "available copy" protocols for replicated files, in which the last servers to fail must all return.

## Choices

| question | options | choice |
| --- | --- | --- |
| How a server knows that it has heard a peer | Wait 400 ms for the peer's offers, as 0.9.0 did. Have the peer say that the server has caught up. Have the peer list its streams. | The list. Silence proves nothing, and the second option waits for the peer's next tick, which a woken server cannot afford. The list is empty if the server is up to date, and the verdicts ride with it. |
| Who may vouch | Only a process that lived on. Any listed peer that has its own proof. An id for the whole fleet's history. | The second. The first made a server wait for all its peers once each had restarted. The third would also let a fleet of new names vouch, but two fleets that merge would have to agree on it. |
| A silent peer with no disk | Let a majority drop it, and have it refuse drops until it is listed again. Keep it for an hour. | The hour. An embedded `invalidate` has no reply in which to refuse, and two of five servers get round a majority rule. |
| A silent peer with a disk | Keep it for an hour too. Let a majority drop it after 30 s. | The majority. Otherwise one retired server and a power cut would discard every disk. Such a peer can refuse, and does. [Time and a lease have since replaced it](letting-go.md). |
| A note with no room | Reserve room. Refuse the drop. End the lineage. | End the lineage, which is safe whatever filled the notes. |
| A peer of 0.9.0 | Keep the timed rule for it. Take its answer as no proof. | No proof. This release discards 0.9.0's entries anyway, so the first server of an upgrade gives up at once, and loses nothing by it. |

## What the model found

We wrote the code first, and then [a model](../core/src/test/spin/drops.pml) of it. The code had passed all fourteen scripts by then. Writing and running the model showed three more holes:

1. A restarted server began its roll afresh. So one rolling restart forgot a peer that was away, and the hour meant nothing. The roll now keeps the minutes that each peer has left.
2. A newcomer was listed with its lineage at once. It could then vouch, though it had heard nothing and listed nobody. Our first guess was to rename a server that starts with no roll. The rule now is that a lineage is recorded only once its server lists this one and has heard its drops.
3. A server that had been let go could open on the answer of a peer that did not list it yet. If that peer then failed, the server could list a newcomer, whose disk would confirm a drop that nobody waited for. An answer now counts only if it lists the asker.

The other counterexamples needed a server to restart, or ten seconds to pass, before two running servers had met. Or they joined two fleets that had each run alone. Both are cuts, which no design can mend, so the model leaves them out and says so.

| three servers, any number of crashes | states | time |
| --- | --- | --- |
| Disks, one new server, one lost disk or one giving up | 7.3 million | 25 s |
| Disks, no new server, the same loss | 6.1 million | 21 s |
| Shared memory, one new server, the same loss | 0.8 million | 3 s |

With no limit on giving up, the search had not ended after 200 s. We did not try four servers. The model has no pauses, verdicts, full notes or rule of the majority: it lets any server drop any peer that is off.

`MishapSimulationTest` runs the shipping code through wrapped logs, full notes, missing disks and new servers. Of 12 seeds for each, 0.9.0 fails all 48, and this release none. Its first version passed on 0.9.0 for two of the four: the filler compressed too well to wrap a log, and changes to groups were swept before they filled the notes.

An independent test then broke the one rule that the model leaves out: see [that bug](bugs/forgotten-server-confirms-drop.md).

## What it cost

| measure | 0.9.0 | now |
| --- | --- | --- |
| Keys of 1,500 that were fetched again after one crash, a crash of all three servers, or a power cut | 0 | 0 |
| `power-cuts` with disks of 192 MB, in simulation: windows over, and slow pages for seeds 1 and 2 | 1; 0.46, 0.41% | 1; 0.46, 0.41% |
| `lean-crash` with `crash_servers`, likewise | 1; 3.22, 3.22% | 1; 3.08, 3.11% |
| A durable drop's median, on a busy machine | 1.7 and 2.7 ms | 1.4 to 4.3 ms, in six runs |
| The first page after a pause of 2.5 s | 4 to 11 ms, in 4 pauses | 6 to 44 ms, in 14 |

"Now" has this release's other changes too. Before the last fix, about one pause in seven took 260 ms, and up to 483 keys were fetched again. The question had gone out on a link that the peer had just closed, and waited for the next tick. A question is now asked again whenever any link to its peer closes. Only those 14 pauses show that, and no test does.

The larger costs come with rarer events, and are in each bug's entry: an absent peer is waited for longer, and a new or outvoted server refuses to confirm drops. The code grew too. The roll call had 252 lines, and its five successors have about 880.
