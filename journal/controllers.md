# Controllers with no disk and no quorum

## The problem

A standby must take over in under 5 s, one that restarts or wakes must not move a server backwards, and
what the allocator has learned (who offended, each backend's usual load) must outlive it. Any policy is
safe to apply, so two leaders cost at worst some churn. That rules consensus out: it would add a quorum
whose loss stops all reallocation, to prevent something harmless.

## How a standby knows that the leader is gone

| option | what it costs | |
| --- | --- | --- |
| Versions stall | The leader must issue a version each second even when nothing moves, so every server syncs its disk each second for nothing. | The first plan. Not built. |
| Controllers ping each other | A link between controllers says nothing about whether the leader reaches the servers. It is also one more kind of link to secure and to cut. | Not built. |
| Servers say whom they see leading | Each report already echoes each controller's tick, to date the report. One more field makes that a claim. | Chosen. |

A claim lasts 2.5 s, so that one lost directive changes nothing. Over 100 seeds of a silent death, the
standby's policy was on every server within 5 s, and the same with 1,000 servers. With 30% of all
messages lost for five minutes the leader never changed (`ElectionTest`).

## Wrong guesses

**"Yield to the higher rank" is not enough.** Let the higher-ranked leader reach 2 servers of 10. The
standby sees no leader on most of its servers and takes over. The old leader sees a rival, but outranks
it. Neither ever yields, and each answers the other's policy with a newer one, for good: 60 policies
in 30 s with this rule taken out of the simulation, against none. A claim now
carries how many servers its controller hears, and a leader yields to one that hears over twice as many:
that rival cannot see it on half of its own servers, so will never be the one to yield.

**A pause is not always noticed by the timer first.** The first version checked for a pause at each
tick. On waking, reports are already waiting in the sockets, and answering a new server's report sent
the old policy and a claim to lead. The simulation missed it, because there the tick came within a
millisecond. The check now comes before anything is acted on.

**Waiting a fixed time after a pause proves nothing**, since reports may be 10 s late. A controller
listens until a server echoes a tick that was sent after it woke.

## Where learning lives

A file on the controller does not survive its machine, and a standby could not read it. A standby can
learn for itself, by stepping its own allocator on the same reports, and it does; but a rolling restart
of both controllers would still wipe everything. So each round a controller leaves its learning with one
server, the next in turn, stamped with how many observations went into it. A controller that has seen
fewer asks for it. This costs one small message a second whatever the size of the fleet, and the newest
copy's loss costs one second of learning.

## A policy that cannot be saved

Applying it anyway would let a restart go backwards. Deleting the file and going on as a new server is
allowed by the promise, but hides a failing disk. The server stays on its last policy and logs an error,
and the controller's status shows it falling behind.

## A leader that is heard but cannot hear

We had tested takeover with dead leaders and with two-way cuts. The outside check cut only the reports. Servers still heard the leader's claim,
so the standby waited until the links timed out, and its policy arrived after 5.06 to 5.09 s. A leader now drops its claim after 1.5 s with no
report at all (`c699a20`). Dropping it wrongly costs only a second leader, which is harmless.

## A leader that can hear but is not heard

The outside check then cut the other way. The standby took over in time, but the old leader saw only a rival of lower rank, so it went on saying that it led,
and took the lead back when the cut healed. Rank settles a contest between two that servers can hear, and this was none. A leader now also yields to any rival
when under half of the servers echo its own recent ticks. With no rival it goes on leading, since standing down would help nobody.

That left a hole, which the audit found in one run of some sixty. The unheard controller stood by, lost sight of its successor for a moment, led again, and had one
policy applied when its link healed. A server that had itself just been cut off probably tipped the count; a test in virtual time gets the same result that way.
A controller now starts to lead only if some server hears it. We did not ask for half of them, since that could leave the servers that do hear it with no leader.

The same symptom had a second cause, found by reading that fix. An unheard leader numbers each policy above the last, so it can stand down holding a higher version than
its successor's. A standby passes on the newest policy that it knows, so when the link healed every server applied that old one, until the leader's next round.
A standby now knows only policies that some server has reported. It remembers its own highest counter, or it would use a version twice on leading again.
