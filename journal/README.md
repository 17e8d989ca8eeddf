# Journal

One file for each design decision: the problem, what was tried, what failed, and why we chose. The figures here are from the
time of each decision. Current ones are in [the manual](../README.md#documents).

| area | file | the question |
| --- | --- | --- |
| The score | [allocation](allocation.md) | What is a byte worth to each backend? |
| | [foresight](foresight.md) | How much better could any allocator do? |
| | [usual latency](usual-latency.md) | Why did the allocator do worse on real processes? |
| | [attribution](attribution.md) | How is blame counted, and what more space would do? |
| | [refetch](refetch.md) | What can be done about misses that space cannot cure? |
| | [pacing](pacing.md) | What can be saved when a backend is past its ceiling anyway? |
| | [pool](pool.md) | Who fetches, and when is a peer given up on? |
| | [a busy cell](busy-cell.md) | What gives way when the pool runs out of processor time? |
| | [first version](first-version.md) | The commit that later ones are measured against. |
| The store | [eviction](eviction.md) | Which entries are kept? |
| | [store layout](store-layout.md) | How do entries lie in the arena? |
| | [arena or Caffeine](arena-or-caffeine.md) | Why write a store at all? |
| | [embedded speed](embedded-speed.md) | Where does a lookup's time go? |
| Freshness | [freshness](freshness.md) | How is the 2 s bound kept on every path? |
| | [HTTP](http-feed.md), [PostgreSQL](postgres-feed.md), [Redis](redis-feed.md) | How does each prove that a value has not changed? |
| | [backend clients](backend-clients.md) | Which library does each source use, and what bounds its memory? |
| The fleet | [controllers](controllers.md) | How do they manage with no disk and no quorum? |
| | [links](links.md) | Why one kind of link? |
| | [scale](scale.md) | What broke on the way to 1,000 servers? |
| | [fleet file](fleet-file.md) | How is it read, what may an edit change, and what do its defaults do? |
| The sidecar | [speed](sidecar-speed.md) | What made it fast, and what did not? |
| | [overload](overload.md) | What does it do with more pages than it can serve? |
| | [idle cost](idle-cost.md) | Why does a page cost so much more at a low rate? |
| | [clients](sidecar-clients.md) | What can a client do to it? |
| | [deadlines](deadlines.md) | Why were pages late under chaos? |
| | [cold start](cold-start.md) | What does a just-started server spend its first second on? |
| The lab | [simulator](simulator.md) | How does true size fit in virtual time? |
| | [baselines](baselines.md) | Are the rivals as strong as they should be? |
| | [real processes](real-processes.md) | How do forty servers run on one machine? |
| | [many machines](many-machines.md) | Why did forty machines miss the goal, and how is their load checked? |
| | [checker](checker.md), [audit](audit.md), [fuzzing](fuzzing.md) | How are the promises tested, and what did that find? |
