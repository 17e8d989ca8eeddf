# Surviving servers that come and go

## The problem

Once the pool has cut their load, backends are sized for it. `reviews` in `zone-loss.yaml` can do 200 fetches a second, under 10,000 lookups. 0.4.0 missed 31% of
that scenario's windows, and 65% of `rolling.yaml`'s. The return hurt more than the loss, since an empty server took all its keys back at once.

## The design, and what was turned down

**How spares get made.** The neatest idea was to send one ask in eight to the second home, which would read through to the first, so that its store valued the spare
with no new mechanism. On paper it fills too slowly: an eighth of `catalog`'s traffic is keys asked for less than once in eight seconds. So a home tells the next homes of each fetch, and of one hit in eight.

**Hints, not values.** Pushing a value has no request to count its age from, and a frame can sit in a paused process for any time. So a holder sends only keys, and the receiver pulls what it lacks and its
store would keep. That needed no new rule of freshness, and skips what a reattached server already has.

**No read-through for a newcomer.** We expected a new home to pass its misses to the old one. It is simpler not to be a home yet: there are two placements, those who hold keys and those who receive them.

**One pass for three jobs.** Filling a newcomer, handing over and repair are all "hint each key of which I am first holder to the homes that it did not have last time".

**Blame decides through the store.** A spare sees an eighth of its key's uses, and its backend's misses have the cost that the allocator gave them. No field was added to the policy.

## Each part alone

Virtual time, seed 1, at `a58aad3`. The workloads are `deploys.yaml`'s fleet at a third of its keys, rate and memory, with the caches full. *Loss* kills 6 of 20 for 30 s. *Replace* replaces all
20, four at a time, and then splits them in half. Scores are windows over the goal / slow pages.

| | loss | replace |
| --- | --- | --- |
| everything, up to five homes | 0 / 0.003% | 0 / 0 |
| one home | 43% / 12% | 18% / 6.4% |
| two homes | 7% / 0.68% | |
| three homes | | 3.6% / 0.09% |
| four homes | | 0 / 0.001% |
| no pass, so no fill, handover or repair | 43% / 16% | 82% / 50% |
| no handover | | 0 / 0.008% |

Handover earns little where there are spares. It stays because it is a few lines on top of the pass, and is all that a small cell, or a backend with one home, has.

## What spares cost

*Tight* is *loss* with 45 MB a server in place of 85, so that the data fits once but not twice. *Peak* is `peak.yaml` at a third.

| | tight | its miss ratio | peak's miss ratio |
| --- | --- | --- | --- |
| 0.4.0 | 86% / 34% | 8.2% | 4.02% |
| up to five homes | 7% / 0.69% | 8.5% | 4.69% |
| a spare worth a sixteenth | 7% / 0.41% | 8.2% | 4.61% |
| bear 40% more fetches, not 20% | 0 / 0.003% | 8.3% | 4.58% |
| up to three homes | 0 / 0.003% | 7.3% | 4.34% |

We had trusted the store's discount to keep spares out of scarce memory. It did not. On `demo.yaml`, with three servers, misses rose from 27% to 46%, and on scarce generated
scenarios slow pages more than doubled. A blamed backend's spares outbid other backends' first entries, and in a small cell a spare's own server reads it far more than an eighth of the time.
Two rules followed. Misses for want of space count against a backend's spares, which took the demo to 33%. There is one home for every three servers, which took it back to 27%.

How much such a miss counts is a real trade-off, and both values were committed. `8e95180` to `492cdca` have 15, and 100 ships.

| a capacity miss counts as | `deploys.yaml`, windows over of 252 | *tight* | `rolling`, `zone-loss` | 30 unseen scarce scenarios, one seed: windows over; slow pages over 0.4.0's |
| --- | --- | --- | --- | --- |
| 15 fetches | 0 | 0 / 0.003% | none over | 32.4%; 0.71 |
| 100 fetches | 1, as a split begins | 7% / 0.68% | none over | 28.6%; 0.55 |
| 0.4.0 | | 86% / 34% | 65%, 31% | 31.2%; 1 |

We chose 15 first, on the scenarios that we could see. It is worse than 0.4.0 on those that we had not, which is the greater fault. At 25, five scarce scenarios differed little from 100, and *replace*'s split still had a window over.

## A deploy in place still raised misses

With full caches, deploying all twenty in place took the miss ratio to 7.0%, against 5.5% with no deploy, and it stayed there. We blamed the handover, which fills peers with entries that are about to come back.
Crediting those with half their uses, so that the long tail displaces nothing, and making no repairs while servers keep changing, gave only 6.8%. The clue was that peer traffic *fell*: copies had gained space.
A restarted server's miss curve knew nothing of the entries that it held, so every backend seemed to fit in little. Putting them on the curve at the start gave 6.1%. The rest is not explained. With that change *replace* has one window over again, so its split is at the edge.

## What went wrong

- **A leaver assumed that the second home had its spare.** In full caches it often had not, and replacing every server put 11% of `deploys.yaml`'s windows over. A key's new first home is now always told.
  The allocator's bound on a share, twice what one home could use, was widened in the same commit, so neither was measured alone.
- **A hot key that the heir already held as a copy stayed a copy**, and the next handover passed it over.
- **Hints shared the pool's one frame**, and a full list could leave in the middle of a reply. A second reader found that, and that a pull could hand over a value of unknown age.
- **A healed split refilled everyone**, since a peer whose link had closed came back as a stranger. Departed peers are now remembered.
- **On starved machines a dead home was waited for 200 ms**, because every late timer voided the evidence of its silence. Replies to later asks now count as evidence.

## Left alone

On real processes, with 20 servers on 12 cores, `zone-loss.yaml` scored 8.3% / 2.0% (0.4.0: 39% / 12%) and `rolling.yaml` 8.3% / 0.85% (92% / 7.8%), once each. In the first, the three windows over
were those in which six JVMs started. Earlier runs on an overloaded machine, whose load fell behind, had 33% and 15% of windows over.

A new JVM is no home until it has been filled, which takes seconds, while it compiles for most of a minute. Weighting it down for that long would move keys twice.
