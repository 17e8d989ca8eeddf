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

## The rest of it

`larkspur.yaml` with a fortieth of its keys, an eighth of its rate and twenty servers of 1.6 GB simulates in under three minutes, and showed the same fault. All twenty were deployed, two at a time, in about 100 s.
Each row adds to the one above. Figures are all fetches against a run with no deploy, for one seed.

| | minute 1 | 2 | 3 |
| --- | --- | --- | --- |
| As it was | +8.7% | +18.5% | +25.1% |
| The miss curves' samples are kept with the cache | +5.2% | +5.6% | +4.8% |
| A pass for a newcomer repairs nothing else, and a warm one is sent no spares | +5.2% | +4.9% | +3.9% |
| **A leaver supplies only first homes** | +1.2% | -0.4% | -0.5% |
| In place of that: no handover | +2.3% | -0.1% | -0.3% |
| In place of that: stand-ins drop their cold entries once the server is back | +3.6% | +3.7% | +2.5% |
| In place of that: only entries used three times are handed over | +5.1% | +3.4% | +2.6% |

**The curve.** Seeding it from the entries held was half a cure. What more space would gain is known only from keys that are *not* held, so `ads` seemed to need nothing, and its share fell from 22% to 6%.
The sample is at most 160 KB a backend, so it is now saved whole. That needs no scan, and works without a pool. A server that starts empty still learns its curve from the hints that fill it.

**Spares were made three times over:** by the leaver, by every pass that ran while another group was away, and by the returning server as it learned its count of homes again. They stayed, and pushed out entries with no other home.
The two mends hid each other: with the old passes, dropping the handover changed nothing (+5.1, +5.1, +4.2%).

At true size, all forty were deployed four at a time from 12 minutes on, with memory full since 8. In the next seven minutes all fetches rose by 0.8 to 1.3%, and **no backend's by 10% in any minute**.
The most was 9%, of two fetches a second. The hour's warm-up would have taken too long. That run had the second rule in the table below.

Replacing every server still costs: +9, +20 and +25%, measured before the last mend. A new machine has no sample to inherit.

### Hot copies

The audit lost a quarter of peers' hot hits in a deploy. The handover was only the trigger. The part for copies follows the recent hops, so it shrinks when there is no load, and copies past it gave way to any home entry, however cold.
The audit's strict check allows 5 of 50 hits to be lost, in each of 16 cases. One run each:

| excess copies | cases broken | |
| --- | --- | --- |
| Go first, the coldest of any backend | 8 | |
| Are spared if 8 times as hot as the next victim | 5 | Rates of copies that are never read again are guessed too high, so in a test none went. |
| Count for a sixteenth | 2 | Those of a costly backend then outbid a cheap one's homes. |
| **Are spared if hotter than the next victim, while all copies take under 1/32** | 1, by one key | |

In one scarce scenario that took misses from 16.5% to 16.6%, and peer bytes down 9%. Slow pages were 0.08% without, 0.14% with, and 0.11% at 1/16: a few dozen pages each.

That was not the whole cause. On a quieter machine the check still often broke, by up to 16 hits and 3 fetches, nearly always for the backend with the largest values. Two more mends were tried, with faults before the deploy:

| | runs that broke | cases, of 16 each |
| --- | --- | --- |
| As above | 1 of 2 | 0, 3 |
| Spared while copies take under 1/16 | 1 of 2 | 0, 2 |
| The part for copies hardly moves in a lull | 3 of 3 | 2, 3, 3; and once, replacing every server cost 21 fetches |

So the lull was a wrong guess, and neither was kept. What fits the rest is that the audit's hot keys are not hot to a server that has lost its history: it has seen each five times, while handovers bring smaller entries
that were used hundreds of times under the earlier load. The caches are 8 to 14 MB and full, so the store prefers those. That was not proved, and the check was left as it is. It was [traced and mended later](bugs/known-S15-deploy-loses-hot-keys.md).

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

That was [the compiler](cold-start.md#the-minute-after-that-the-compiler-after-all). [Later runs](real-size.md#restarts-on-separate-machines) had a machine for each server.

On a quiet EPYC, with 16 virtual cores a run, seeds 1 to 3 of `rolling.yaml` then had no window over, and 0.002% of pages slow at most. `zone-loss.yaml` had 1, 0 and 2 of 36, with 0.07, 0.02 and 0.39%. A simulation ran
beside those at low priority. Two of the three windows came just after the six JVMs returned, and one at 315 s, when nothing was happening, which was not traced. One earlier run of each, at `189efae`, had none.

In virtual time `deploys.yaml` now has 2 and 1 windows over with seeds 1 and 2, all in the split, where three seeds once had one between them. That probably came with [the allocator's second pass](scarce-memory.md#a-second-pass).

A new JVM is no home until it has been filled. Weighting it down while it compiles would move keys twice.
