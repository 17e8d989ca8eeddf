# Journal

One file for each design decision: the problem, what was tried, what failed, and why we chose. The figures here are from the
time of each decision. Current ones are in [the manual](../README.md#the-manual).

[Bugs](bugs/README.md) has a file for each bug: how it was found, its cause, and what its fix cost.

| area | file | the question |
| --- | --- | --- |
| The score | [allocation](allocation.md) | What is a byte worth to each backend? |
| | [foresight](foresight.md) | How much better could any allocator do? |
| | [scarce memory](scarce-memory.md) | What halves slow pages in an overload, and insures the donors? |
| | [first offenders](first-offenders.md) | How can the allocator beat one shared cache when the culprit is new? |
| | [shadow cache](shadow-cache.md) | Why was the shadow cache's estimate wrong? |
| | [hedging](hedging.md) | Does a second server's try of a long fetch help? |
| | [usual latency](usual-latency.md) | Why did the allocator do worse on real processes? |
| | [attribution](attribution.md) | How is blame counted, and what more space would do? |
| | [refetch](refetch.md) | What can be done about misses that space cannot cure? |
| | [late refresh](late-refresh.md) | When should a key be fetched with no lookup waiting? |
| | [refetching for the tail](refetching-for-the-tail.md) | How many refetches is a slow page worth? |
| | [pacing](pacing.md) | What can be saved when a backend is past its ceiling anyway? |
| | [backend limit](backend-limit.md) | Can one limit do the work of four? |
| | [pool](pool.md) | Who fetches, and when is a peer given up on? |
| | [miss path](miss-path.md) | Where does a miss go when its home lets it down? |
| | [reach](reach.md) | How far should a miss travel? |
| | [fleet homes](fleet-homes.md) | How can several cells ask the backends for no more than one cell would? |
| | [one route](one-route.md) | Can one ranking of the whole fleet hold the goal through a lost zone? |
| | [kinds of page](kinds-of-page.md) | How do kinds of page change a miss? |
| | [parts in Java](parts-in-java.md) | How does a Java app read an optional part? |
| | [kinds in the allocator](kinds-in-the-allocator.md) | What does each kind of page cost the allocator? |
| | [whole pages](whole-pages.md) | Which pages should get the fetches, when a backend cannot serve them all? |
| | [bursts](bursts.md) | How is one page's burst of misses told from a backend's queue? |
| | [ceilings under a price](ceilings-under-a-price.md) | How is a ceiling learned when a price hides the queue? |
| | [hubs](hubs.md) | How can hops share messages, and how far is that from the floor? |
| | [ticks](ticks.md) | What does a server gain by waking less, and why is a third of the time out of reach? |
| | [spares](spares.md) | How does the pool survive servers that come and go? |
| | [the price of a spare](price-of-a-spare.md) | When may a spare copy push out a key's only entry? |
| | [a busy cell](busy-cell.md) | What gives way when the pool runs out of processor time? |
| | [a slow server](slow-server.md) | How can one slow server be kept from slowing the whole fleet's pages? |
| | [intake](intake.md) | How can a server take only the asks that it keeps up with? |
| | [hops and ticks](hops-and-ticks.md) | What sets the median page on real machines? |
| | [hedged asks](hedged-asks.md) | Should a late ask be repeated at another server? |
| | [full links](full-links.md) | What should a server do when its link to its peers is full? |
| | [one-way delays](one-way-delays.md) | How does a server tell on which way a round trip is held up? |
| | [Spring's overload](spring-overload.md) | Can a Spring app shed its oldest requests by default? |
| | [processor gate](processor-gate.md) | How does a server keep serving past its capacity? |
| | [first version](first-version.md) | The commit that later ones are measured against. |
| The store | [eviction](eviction.md) | Which entries are kept? |
| | [store layout](store-layout.md) | How do entries lie in the arena? |
| | [compression](compression.md) | How should values be compressed? |
| | [dictionaries](dictionaries.md) | How can short values be packed? |
| | [when to pack](when-to-pack.md) | Which values are worth packing? |
| | [reattach](reattach.md) | How does a cache outlive its process? |
| | [crash recovery](crash-recovery.md) | How does a cache outlive a kill at any instruction? |
| | [disk tier](disk-tier.md) | A second tier that is provably fresh |
| | [reserves](reserves.md) | Can a fleet lose half its servers at once, from every zone? |
| | [disk log](disk-log.md) | The second tier's storage |
| | [a cold store](cold-store.md) | What does the store cost with cold processor caches? |
| | [arena or Caffeine](arena-or-caffeine.md) | Why write a store at all? |
| | [embedded speed](embedded-speed.md) | Where does a lookup's time go? |
| Freshness | [freshness](freshness.md) | How is the 2 s bound kept on every path? |
| | [HTTP](http-feed.md), [PostgreSQL](postgres-feed.md), [Redis](redis-feed.md) | How does each prove that a value has not changed? |
| | [contract](contract.md) | What must a source and a feed be able to say? |
| | [drop log](drop-log.md) | How does a drop reach every server, and stay done? |
| | [drop travel](drop-travel.md) | When is a drop confirmed, and how does it pass large values? |
| | [drop tree](drop-tree.md) | How does a drop cost a server no more in a large fleet? |
| | [quarantine](quarantine.md) | When may a server serve what it kept? |
| | [drop receipts](drop-receipts.md) | How does a server with no peers learn of the drops that it missed? |
| | [letting go](letting-go.md) | When may a fleet stop waiting for a silent server? |
| | [the roll call at scale](roll-call-at-scale.md) | What does the roll call cost in a large fleet? |
| | [groups](groups.md) | How does one change reach many keys? |
| | [carried values](carried-values.md) | When may a change replace an entry with no fetch? |
| | [private logs](private-logs.md) | What should an app's own change log do in a fleet? |
| | [change table](change-table.md) | How is a table of changes read, when rows commit out of order? |
| | [MySQL](mysql.md) | How are MySQL and MariaDB read and followed? |
| | [binary log](binlog.md) | How are MySQL and MariaDB followed with no triggers? |
| | [replicas](replicas.md) | How does a read replica prove that it is fresh enough? |
| | [clean restarts](clean-restarts.md) | Can a database's clean restart keep its entries? |
| | [Kafka](kafka.md) | How can a Kafka topic prove that an entry is fresh? |
| | [Redis Cluster](redis-cluster.md) | How does a reader of a Redis Cluster know that its primary is still the primary? |
| | [failover logins](failover-logins.md) | What shows that a primary has not moved, when logins fail? |
| | [PostgreSQL proof](postgres-proof.md) | How is it shown what a query depends on? |
| | [PostgreSQL shared proof](postgres-shared-proof.md) | How do all four feeds notice a change that writes no row? |
| | [PostgreSQL dumps](postgres-dumps.md) | How does a dump restore over our objects? |
| | [silent markers](silent-markers.md) | How can a feed mark the log without other readers seeing it? |
| | [wrong answers](wrong-answers.md) | Does each test of a wrong answer fail on the code that gave it, and what can still be wrong? |
| | [spot checks](spot-checks.md) | How is a feed that omits changes caught? |
| | [probation](probation.md) | When may an answer that a fault could have given be renewed? |
| | [doubtful answers](doubtful-answers.md) | Why is such an answer now never renewed? |
| | [bulk loss](bulk-loss.md) | How are entries kept through storms, and refilled after a reset? |
| | [HTTP services](http-services.md) | How are unmodified services batched, and what does a miss cost? |
| | [declared replies](declared-replies.md) | How are failures and absences inside a service's reply judged? |
| | [rotation](rotation.md) | How does a secret change under an open source? |
| | [backend clients](backend-clients.md) | Which library does each source use, and what bounds its memory? |
| | [miss cost](miss-cost.md) | What does a miss cost, beside the backend's usual client? |
| The fleet | [controllers](controllers.md) | How do they manage with no disk and no quorum? |
| | [links](links.md) | Why one kind of link? |
| | [identity](fleet-identity.md) | How does a fleet tell itself from another with its secret? |
| | [relay fan-out](relay-fan-out.md) | What does every change to every server cost? |
| | [stand-ins](stand-ins.md) | Who serves a feed when every relay is lost? |
| | [telling the truth](operator-truth.md) | How are failures, silence and gaps shown? |
| | [operators questions](operators-questions.md) | How does an operator ask a fleet about one key or page? |
| | [reporting cost](reporting-cost.md) | What do reports cost? |
| | [scale](scale.md) | What broke on the way to 1,000 servers? |
| | [upkeep](upkeep.md) | How do pings, links and dials keep to a fixed budget? |
| | [fleet file](fleet-file.md) | How is it read, what may an edit change, and what do its defaults do? |
| Embedding | [app code](app-code.md) | How is an app's own code kept from hurting other lookups? |
| | [Spring's annotations](spring-annotations.md) | Can Spring's cache annotations keep the 2 s promise, with no change to the app? |
| | [plain caches](plain-caches.md) | Which of Spring's caches can be served safely? |
| | [Spring's puts](spring-puts.md) | How is a put kept, and still ended by a later write? |
| | [tracing](tracing.md) | How does a fetch find the trace that caused it? |
| | [evictions beside writes](evictions-beside-writes.md) | How can an eviction commit with a write, and never fail it? |
| | [writes that outlast warnings](writes-that-outlast-warnings.md) | How does a reader learn that a silent writer's write has ended? |
| | [Spring on the binary log](spring-on-the-binary-log.md) | How does a Spring app follow MySQL with no trigger, beside instances that have them? |
| | [library versions](library-versions.md) | How does it live with Spring Boot's libraries? |
| The sidecar | [speed](sidecar-speed.md) | What made it fast, and what did not? |
| | [page cost](page-cost.md) | What does it add to a page with misses? |
| | [overload](overload.md) | What does it do with more pages than it can serve? |
| | [refusals](refusals.md) | What does a fleet serve at five times its capacity, and why not more? |
| | [one limit](one-limit.md) | Can one baseline, one limit and one price judge an overload? |
| | [forty workloads](forty-workloads.md) | Does the allocator do harm with kinds, fresh reads, zones and disks? |
| | [three failures](three-failures.md) | Do real processes survive the three failures? |
| | [loops](loops.md) | Which work runs on which event loop? |
| | [chores](chores.md) | Who should do the work that no page waits for? |
| | [idle cost](idle-cost.md) | Why does a page cost so much more at a low rate? |
| | [lean path](lean-path.md) | Where does a lookup's processor time go? This is still open. |
| | [speed of 0.9.0](speed-of-0.9.0.md) | Is it faster than 0.8.0, and than Caffeine with memcached? |
| | [speed of 0.10.0](speed-of-0.10.0.md) | What did its fixes cost, on one machine and on forty? |
| | [results of 0.9.0](results-of-0.9.0.md) | What did that release measure? |
| | [sizing](sizing.md) | What would each backend fetch in a fleet of another size? |
| | [tls cost](tls-cost.md) | Why were large pages over TLS twice as dear as memcached's? |
| | [straight to the fleet home](straight-to-the-fleet-home.md) | Should every miss stop at its cell's home? |
| | [sidecar path](sidecar-path.md) | How much is there to gain between the client's socket and the engine? |
| | [core hold](core-hold.md) | Should an event loop stay on one core? |
| | [clients](sidecar-clients.md) | What can a client do to it? |
| | [one loop for life](one-loop-for-life.md) | Why does a socket no longer move between threads? |
| | [limits by socket](limits-by-socket.md) | What may one socket hold, before and after it gives the secret? |
| | [MGET errors](mget-errors.md) | How does an MGET tell of a failed key? |
| | [kinds in the sidecar](kinds-in-the-sidecar.md) | How does a Redis client name a kind of page, and hear what was left out? |
| | [pages over HTTP](pages-over-http.md) | How does a page go over HTTP? |
| | [balanced tier](balanced-tier.md) | How does a tier stay balanced? |
| | [deadlines](deadlines.md) | Why were pages late under chaos? |
| | [cold start](cold-start.md) | What does a just-started server spend its first second on? |
| | [warm-up](warm-up.md) | Can a server finish compiling before it is ready? |
| | [warming in the fleet](warming-in-the-fleet.md) | Should a server warm up before it joins its fleet, or after? |
| | [background work](background-work.md) | When should a server train a dictionary? |
| The lab | [simulator](simulator.md) | How does true size fit in virtual time? |
| | [large failures](large-failures-in-the-lab.md) | How are lost relays, cuts, kinds of page and retries played? |
| | [the allocator's fixes](allocator-fixes-measured.md) | What did mending the allocator's measurements cost? |
| | [the checks of 0.8.0](checks-of-0.8.0.md) | What did the fault runs show after the fixes, and what did the fixes cost? |
| | [regressions of 0.9.0](regressions-of-0.9.0.md) | Did any old bug come back, and what did chaos show? |
| | [regressions of 0.10.0](regressions-of-0.10.0.md) | Did any old bug come back? |
| | [baselines](baselines.md) | Are the rivals as strong as they should be? |
| | [rivals](rivals.md) | How are the rival caches built and tuned? |
| | [bench load](bench-load.md) | How is load made cheap, and spread over machines? |
| | [real processes](real-processes.md) | How do forty servers run on one machine? |
| | [JSON content](json-content.md) | What should the lab's values be made of? |
| | [a repricing](repricing-on-real-processes.md) | Why did it pass in virtual time, and fail on real processes? |
| | [real size](real-size.md) | What happens at true value sizes, and with 1,000 servers? |
| | [Black Friday](black-friday.md) | What fills the machine on Black Friday? |
| | [own cores](own-cores.md) | Does the design hold when each server has its own cores? |
| | [large failures at scale](large-failures-at-scale.md) | Do large failures cost the same on real processes, and at true size? |
| | [disks at scale](disks-at-scale.md) | Do the disk and the faster restarts hold on many machines? |
| | [limits on many machines](limits-on-many-machines.md) | Does the new peers' path hold at a thousand servers, and in `worst-friday`? |
| | [where the time goes](where-the-time-goes.md) | Where does the time go in `worst-friday`? |
| | [many machines](many-machines.md) | Why did forty machines miss the goal, and how is their load checked? |
| | [checker](checker.md), [audit](audit.md), [the audit of 0.9.0](audit-of-0.9.0.md), [a record of 0.9.0](record-of-0.9.0.md), [the audit](audit-of-0.10.0.md), [trials](trials-of-0.10.0.md) and [record](record-of-0.10.0.md) of 0.10.0, [fuzzing](fuzzing.md) | How are the promises tested, and what did that find? |
| Past runs | [simulated](simulated-runs.md), [one machine](runs-on-one-machine.md), [many machines](runs-on-many-machines.md), [the store](store-runs.md), [0.5.0 to 0.8.0](earlier-results.md), [lean backends](lean-on-real-processes.md) | What did earlier releases measure? |
