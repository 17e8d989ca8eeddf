# Do large failures cost the same on real processes, and at true size?

Zones, splits, the relays' stand-ins and recovery after a crash were mostly judged in virtual time, where code, a JVM's start and a byte on the wire cost nothing. These questions need real processes. Each was written down before its runs.

1. Can one quiet machine with 32 cores carry `worst-friday.yaml` without its disk? And do `lean-split`, `lean-crash`, `lean-dark` and `lean-relays` score there as they do in `simulate`?
2. If 32 cores cannot carry it, does `worst-friday.yaml` hold on forty machines?
3. With caches of 26 GB and values of 20 KB, how long does a returning zone take to refill, and do pages keep the goal meanwhile? Twelve such caches need twelve machines.
4. Does [the route](one-route.md) hold through a lost zone when each zone has several cells? That takes about 200 servers, each with links to all the others. [A hundred filled one machine](real-size.md#a-hundred-servers-on-one-machine).
5. On machines with 4 cores, `worst-friday.yaml` lost windows while a zone was away, and several machines that shed pages were short of cores. Are those windows still lost on machines with 8?
