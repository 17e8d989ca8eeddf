# What the store keeps

## The problem

A slowed backend overloads or not by its misses, so every point of miss ratio counts. The scenarios draw keys
independently from Zipf distributions, with sizes from 64 B to 1 MB, and at true size a server sees a marginal key once
or twice in a run. The best rule for that keeps the highest rate per byte, with a very long memory. Real traces pull the
other way: `orm-busy` is mostly recency. One rule has to do both, with no setting.

## What was tried

`./tailblame micro eviction FILE` replays one server's lookups (no writes, no pool, all backends in one space). The
rivals are charged for values only, while the arena also pays for keys, headers, index and rounding: 3% of `larkspur`
and 11% of `crowded`. S3-FIFO, the exact counts and the informed rule are in commit 2c3b306.

- **count/4, count/64:** exact counts of every key ever seen, divided by size, halved each time 4 or 64 capacities are missed.
- **informed:** is told each key's true probability. No real rule can do much better on independent draws.
- **learned, own pace** (7c4a4d2) and **learned, one pace** (what ships): see below.

Misses, in percent:

| workload | LRU | Caffeine | S3-FIFO | count/4 | count/64 | learned, own pace | learned, one pace | informed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `larkspur`, 32 GB | 20.64 | 18.22 | 17.40 | 15.18 | 15.11 | 14.46 | **14.46** | 13.64 |
| `larkspur-quick` | 24.10 | 21.80 | 20.98 | 18.44 | 18.38 | 17.70 | 17.76 | 16.63 |
| `long-spells` | 23.11 | 19.16 | 19.11 | 13.99 | 13.68 | 14.05 | 14.15 | 12.77 |
| `crowded` | 50.54 | 43.66 | 42.05 | 39.16 | 36.62 | 37.36 | 37.37 | 34.86 |
| Zipf 0.9, half the keys just replaced | 51.30 | 45.26 | 43.94 | 43.00 | 46.20 | | 42.76 | 42.69 |
| `orm-busy`, 600 entries | 29.12 | 28.84 | 25.31 | 45.76 | 62.56 | 30.49 | 26.26 | |
| `orm-busy`, 2,600 | 17.56 | 16.92 | 16.53 | 31.07 | 43.60 | 22.41 | 16.44 | |
| `orm-busy`, 10,000 | 10.17 | 9.43 | 9.25 | 17.10 | 19.54 | 14.42 | 9.40 | |
| `orm-busy`, 50 MB, log-normal sizes | 19.55 | 19.34 | 18.71 | 25.86 | 39.07 | 25.05 | 17.06 | |
| `web07`, 300 entries | 57.77 | 53.19 | 53.70 | 58.23 | 60.11 | 52.56 | 54.11 | |
| `web07`, 1,200 | 47.99 | 45.45 | 44.63 | 47.82 | 49.28 | 44.48 | 44.60 | |
| `web07`, 5,000 | 36.91 | 36.62 | 35.22 | 36.41 | 36.45 | 35.50 | 35.59 | |

The traces are by headissue GmbH (Jens Wilke), CC BY 4.0, from Caffeine's simulator. They have no sizes, so values are
20,000 B. Caffeine's admission is partly random, and its figures move by up to 0.6 between runs.

Counts per byte are near the best on Zipf and a disaster on the real trace, at either half-life. S3-FIFO is the reverse:
it ignores size, and misses a fifth more on `larkspur`. So neither would do.

## The rule that ships

It follows LHD (Beckmann et al., NSDI 2018) in measuring what a history is worth. A key's kind is its decayed count and
its age, 16 steps of each. A sweep goes round the index, notes how many uses each key had since last time, and so
measures each kind's rate. Worth is that rate over size. Ghosts are measured too, so a kind that is never admitted can
still prove itself.

It beats exact, unbounded counts on `larkspur`. My explanation is that a count of 1 in a tail of 60 million keys is worth
far less than half a count of 2, by a factor that differs for each backend, and only measuring finds that factor.

## Wrong guesses

**I let each partition age at the pace of its own writes.** That lost to LRU on `orm-busy` by up to 42%. With all 30
object types in one partition and a fast sweep it did not (9.25% at 10,000 entries), so the fault was in comparing
partitions: "one round ago" meant a moment in a burst and an age in a lull. One pace for the whole store should have
fixed it, and at first did little (13.74%). I then blamed the way forgotten ghosts were weighed, and changing that moved
nothing. The per-partition figures showed the cause: 30 idle indexes at their minimum of 64 KB made a round eight times
longer than I thought. With a 2 KB minimum it was 9.63%.

**I thought ghosts would matter most.** They matter little:

| index slots for each entry | 1.2 to 2.4 (ships) | at least 1.5 | at least 3 | at least 8 |
| --- | --- | --- | --- | --- |
| `larkspur`, 32 GB | 14.46 | 14.42 | 14.39 | 14.37 |
| `larkspur`, 2 GB | 27.52 | 27.49 | 27.46 | 27.41 |
| half the keys replaced, 1.2 GB | 42.09 | 42.10 | 41.49 | 42.55 |

Three slots an entry would save 0.5 to 1.4% of misses, and cost up to 63 B an entry against a budget of 32. So ghosts get
only the slots that would be empty anyway.

**I kept evidence for four rounds.** After a long spell with no misses, one round holds a huge number of uses, all
credited to the kind "seen once". Cold keys then outranked warm ones, and 10% of new keys caused 15.2% misses. A kind now
keeps at most 512 uses of evidence, and the same run misses 10.0%.

## What did not matter

On `larkspur`, a sample of 16 or 128 victims, counts that decay 4 times faster or never, and twice the pace each moved
misses by 0.03 points or less. Pace does matter to recency: at 4, 8 and 16 buckets a write, `orm-busy` at 2,600 entries
missed 16.88, 16.49 and 16.55% (with the roomier index). It stays at 4, since the sweep is a third of a write's time.

Evicting from whichever partition had the very cheapest victim made every writer queue for that one lock. Writers now
settle for a victim within 1.5 times the least. Factors of 1, 1.25, 1.5 and 2 gave 17.76, 17.75, 17.75 and 17.77% on
`larkspur-quick`.

## Not done

The store does not know that a changed entry's next read will miss, so such an entry keeps its place until it ages out.
The gap to the informed rule, 6% of misses on `larkspur`, is part overhead and part ignorance: 40 servers each learn the
same popularity from a fortieth of the traffic.
