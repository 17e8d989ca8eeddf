# Does the design hold when each server has its own cores?

## The questions

[Black Friday on one machine](black-friday.md) filled all 32 cores in six runs of six: the servers took 23, and the load and backends 5. So those runs cannot say
whether the design misses the goal, or only the machine. Three questions need more machines:

1. Does the whole scenario hold in three zones, with a machine for each server and 2 ms between zones? Does it hold through a split between zones, and a zone's loss?
   Holding means at most 0.3% of windows over the goal, at most 0.1% slow pages, and no violation.
2. Do 40 servers hold 200,000 writes a second? One machine is tried first.
3. Do 200 servers hold 3 million lookups a second, with at most twice the fetches of 40 servers? A hundred servers [already fill one machine](real-size.md#a-hundred-servers-on-one-machine).

The smallest set for the first question is a machine for each server. Five servers on one machine [filled its tunnel](runs-on-many-machines.md#larkspuryaml-in-real-time) at 600,000 lookups a second.
Machines of 2 cores [ran out of processor time](runs-on-many-machines.md#until-it-breaks) at 870,000, and a zone's loss gives each survivor the load of 1.5 million. So each gets 4 cores.

The first run left a further question: are the sale's slow pages caused by the machines' stalls, by their TCP, or by our hubs, ticks and threads? The same set is needed to tell.

One machine did not answer the second question: the storm filled its 32 cores, and 98% of pages failed. So that question also gets a machine for each server, of 3 cores.

Three more for the set of 4-core machines: does the storm hold with a fourth core, do a split and a lost zone hold at the usual rate, and do they hold at the peak when values compress?
