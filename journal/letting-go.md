# When a silent server is let go

**The problem.** After a power cut, a server [waits for every peer on its roll](quarantine.md), since any of them may have the only record of a drop. So a server that has gone for good must leave the rolls, and a server that has left them must confirm nothing. Our first rule let a majority drop a peer after 30 s, and had a server refuse drops once it had lost most of its peers. Independent tests broke that rule [once](bugs/forgotten-server-confirms-drop.md), and [again](bugs/let-go-servers-confirm-drop.md) after it was mended. Each time, the two sides counted different fleets.

It could not have worked in a large fleet either. A server had to notice within 30 s that most of its peers were silent, and one of 1,000 now takes minutes to notice a quiet peer.

## What we noticed

A silent server is off, paused or cut off, and only the last needs a vote.

- A server that was off already confirms nothing until it has its proof, from peers that list it.
- A server that was paused can tell that from its own clocks. It can then do just what a restarted one does.
- A server that is cut off can tell nothing. But if its peers simply keep it on their rolls, it needs to know nothing.

So there is no vote. A silent server stays for 10 minutes, and a server that has not run for 20 s loses a lease. [The manual](../docs/internals/drops.md#when-a-disk-counts) has the rule. The majority had bought no safety beyond those 10 minutes, since a minority took itself for the whole fleet by then.

## Options

Only the first and the last were built. The others were given up on paper, for these reasons.

| option | what is wrong with it |
| --- | --- |
| The majority, as it was: `git show 8c38834b^:core/src/main/java/io/tailblame/internal/peer/Roll.java` | It shrinks with each peer that it lets go. |
| A lease that any peer which lists the server may renew | Two servers that were let go in turn renew each other's leases. |
| The same, with at most one server let go early in 10 minutes, and no newcomer renewing a lease | It looks sound, but is three more rules that help only after a single loss. The last of three servers would again refuse drops. |
| Changes of membership by majority, one at a time, as in Raft | A fleet of two that loses one can never admit its replacement, and any fleet that loses half needs an operator. A way out after 10 minutes gives up all that the majorities proved. |
| Letting go early when a dial is refused, since that shows that the process is off | A firewall or a proxy refuses dials to a server that is running. A machine with no power refuses nothing. |
| Time alone, and a lease that only running extends | A server that is lost for good is waited for longer. **Chosen.** |

## Two wrong guesses

We first let a server go 30 s after its status said that it was stopping, since its lease has ended by then. But a newcomer may have met only that server, whose roll is then the one way to reach the newcomer. We found that by reading the code, since the model has no cuts. A stopping server now sends the names on its roll, and is let go early only by peers that list them all. It also vouches for nobody and admits nobody.

We also had a server that gives up go on waiting for the peers that never came. That made one lost server empty a fleet with no disks at every crash for an hour. It closed nothing, since that server's return is no different from a new server's start.

## What the model shows

[The model](../core/src/test/spin/drops.pml) now has pauses, the lease and admission. It lets any server that is off or paused go at any moment, so the proof rests on no timing but that of the lease.

| model | states | the invariant |
| --- | --- | --- |
| Three servers with disks, one of them new, with pauses and one lost disk | 23.9 million | Holds |
| The same with no pauses, and with no loss, as CI runs them | 7.2 and 1.6 million | Holds |
| The same with no lease | | Broken in 7 steps |
| Three servers, with the majority in the place of the lease | 3.4 million | Holds, so three servers would have hidden the bug |
| Four servers, of which two pause and two crash, with the majority | 6.1 million | Broken in 15 steps, which are those of the bug |
| The same four, with the lease | 0.4 million | Holds |

With four servers and no such limit, the search did not end. The model has no cuts. `QuarantineTest` has a case for each kind that we thought of.

The model also showed that one rule was idle. A peer's lineage was recorded only once that peer had heard this server's drops, which took an exchange of logs between every pair. This server's own record of those drops reaches its disk with the roll, and that is enough.

## What nothing can close

A fleet that is off can still miss a drop that a second fleet confirms. These two histories show why.

1. Of `a`, `b` and `c`, server `c` is lost for good. Much later, `a` and `b` lose power and return.
2. `a` and `b` are lost for good while `c` is off. `c` returns, and in the end takes a drop.

Now let `c` only seem lost in the first, and `a` and `b` only seem lost in the second, and run the two together. No server sees any difference. So one of three things must be so: `a` and `b` discard their disks at every power cut from then on, `c` never confirms a drop again, or the drop is undone. The same holds for a new server with no disk, which cannot be told from the first server of a new fleet.

A wall clock would allow a fourth choice: to discard after any outage of over 10 minutes. That throws away the disks in the long power cuts that they are for, and would make a right answer depend on the wall clock.

We keep the third, and it now needs each side to have run for 10 minutes without the other. The model's `WITH_THE_LAST_RESORT` and two expected failures in `QuarantineTest` show it.

## What it cost

| event, with disks | before | now |
| --- | --- | --- |
| A server is lost for good, and the rest lose power 30 s to 10 minutes later | They keep their disks. | They refuse drops for 10 minutes, and then discard their disks. |
| The same after a clean stop, in a fleet of over 257 | They keep their disks. | As above. |
| Most servers are lost, or a server is cut off from most | The rest refuse drops for 10 minutes. | They confirm drops. |
| A server wakes from over 20 s, and reaches no peer that ran on, nor all its peers | It confirms drops if it reaches half. | It refuses them, for up to 10 minutes. |

The first row is the price. A fleet that loses a machine without warning once a day is in that state for 0.7% of the time, and once an hour for 15%. A replacement with the same `--id` ends it. A machine that does not survive the power cut has always cost the same.

In simulation, `power-cuts` with disks of 192 MB has one window over and 0.46% slow pages for seed 1, before and after. On real processes, a fleet of three kept its disks through a power cut 45 s after one server had stopped cleanly.

The decisions are fewer, but the code is not shorter, because [it is also paced now](roll-call-at-scale.md).

## Looked at again

**Restarts in turn.** [A run of 0.9.0](record-of-0.9.0.md) had `NOTDURABLE` on and off for 130 s while one server was always down. That was under the majority's rule. In simulation, fleets of three and six now confirm every drop through such restarts, even after all have crashed (`PowerCutTest.dropsAreConfirmedWhileServersRestartInTurnAndOneIsAlwaysDown`).

**The first row of the costs stays.** The servers that return cannot tell a peer that was lost from one that was cut off, confirmed a drop on its own disk, and is slow to boot. So either they wait for it, or a server that is alone confirms nothing. The second would let them do without any one peer. But the last server of three would refuse every drop, and so would any server whose peers' disks hang, which are commoner than this power cut. We did not build it.

**Seed 100 of `PowerCutSimulationTest`** finds no old value, but fails the check that some miss was answered from a disk. It has one server, which waits 5 s for peers when it has kept any values. It twice ran that long after a power cut, and both times a fault emptied its drive first. So the seed tests nothing, as the check is there to say.
