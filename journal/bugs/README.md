# Bugs

[Known issues](../../docs/known-issues.md) lists those that are open.

| file | bug |
| --- | --- |
| [a-hit-asked-no-peer](a-hit-asked-no-peer.md) | A simulation took hits for a peer that was never asked again |
| [abandoned-handshakes-flood-log](abandoned-handshakes-flood-log.md) | Abandoned TLS handshakes each logged a warning |
| [abandoned-page-counts-as-served](abandoned-page-counts-as-served.md) | A page whose client had closed its socket counted as served |
| [aborted-overlap-revives-drops](aborted-overlap-revives-drops.md) | After overlapping deploys, a lone app reattaches a cache that missed its invalidations |
| [absent-server-misses-verdict](absent-server-misses-verdict.md) | A server that was away for a whole verdict kept the values that its cell had given up |
| [active-primary-of-pair-is-refused](active-primary-of-pair-is-refused.md) | A MySQL primary with an idle applier failed every lookup |
| [actuator-cannot-clear-cache](actuator-cannot-clear-cache.md) | The actuator could not clear a cache by name |
| [added-backend-toolarge](added-backend-toolarge.md) | A 3-byte key was refused as too large |
| [added-field-turns-standard-off](added-field-turns-standard-off.md) | Declaring a condition turned the standard's own off |
| [added-header-cannot-be-undone](added-header-cannot-be-undone.md) | A header that an edit had added could not be taken back |
| [advice-omits-later-partitions](advice-omits-later-partitions.md) | The advised publication left out later partitions |
| [advised-identity-fails-updates](advised-identity-fails-updates.md) | On PostgreSQL 18, the advised replica identity failed updates once a generated column was added |
| [after-commit-evict-is-skipped](after-commit-evict-is-skipped.md) | An evict in an after-commit listener was dropped |
| [all-tables-publication-stops](all-tables-publication-stops.md) | The change table stopped subscribers to a publication of all tables |
| [allocator-turns-nan-for-good](allocator-turns-nan-for-good.md) | The allocator's figures turned to NaN hours after a hot key cooled |
| [allof-in-callbacks-hangs-for-good](allof-in-callbacks-hangs-for-good.md) | Over 1,024 callbacks that waited for later ones never ended |
| [analyze-update-is-ignored](analyze-update-is-ignored.md) | MariaDB's ANALYZE UPDATE, logged as SQL, named no key |
| [announced-hostname-fails-cluster](announced-hostname-fails-cluster.md) | A Redis Cluster whose announced names do not resolve could not be read |
| [appended-line-fails-lookups](appended-line-fails-lookups.md) | A line added to the file's last backend failed its lookups |
| [apps-code-runs-before-commit](apps-code-runs-before-commit.md) | The app's getters and resolvers ran inside its transaction |
| [archive-installs-as-builders-uid](archive-installs-as-builders-uid.md) | The installed release belonged to the user id that had built the archive |
| [archive-keeps-umask](archive-keeps-umask.md) | An archive that was made under a strict umask ran for no other user |
| [aspectj-mode-is-ignored](aspectj-mode-is-ignored.md) | In AspectJ mode the app silently kept its own caches |
| [async-cache-bean-evictions-are-lost](async-cache-bean-evictions-are-lost.md) | Evictions through an AsyncCache bean reached nothing |
| [async-cache-never-hits](async-cache-never-hits.md) | A future in a named manager was never cached |
| [async-stage-deadlocks-common-pool](async-stage-deadlocks-common-pool.md) | A fan-out that joined async stages deadlocked the common pool |
| [audit-commit-clears-cache](audit-commit-clears-cache.md) | An audit row's commit cleared a whole cache |
| [audit-counts-changed-keys](audit-counts-changed-keys.md) | The audit held fetches of changed keys against a deploy |
| [audit-counts-herd-after-new-epoch](audit-counts-herd-after-new-epoch.md) | The audit counted a herd "with no fault" while the feed renewed nothing |
| [audit-judges-minor-page-by-lookup](audit-judges-minor-page-by-lookup.md) | The audit held a minor page's whole refusal against its healthy backends |
| [audit-takes-stand-in-for-relay](audit-takes-stand-in-for-relay.md) | The audit took a stranger's own feed for a relay's |
| [autosave-option-fails-every-write](autosave-option-fails-every-write.md) | The driver's savepoints failed every evicting write |
| [backup-from-before-upgrade-fails-to-restore](backup-from-before-upgrade-fails-to-restore.md) | A dump from before the upgrade failed to restore, after it had dropped the app's tables |
| [backup-role-in-two-groups-fails](backup-role-in-two-groups-fails.md) | A backup role that read the tables through two groups lost its dumps |
| [bad-certificate-gets-host-blocked](bad-certificate-gets-host-blocked.md) | A bad certificate got the app's machine blocked by MySQL |
| [bad-gateway-fails-good-keys](bad-gateway-fails-good-keys.md) | One shard's 502s made the healthy shards' lookups time out |
| [bad-key-disables-retry](bad-key-disables-retry.md) | One refused server failed good keys on the others |
| [bad-key-fails-other-pages-loads](bad-key-fails-other-pages-loads.md) | One bad key failed other pages' loads |
| [bad-key-shuts-retries](bad-key-shuts-retries.md) | A few bad keys made healthy servers pass on one peer's errors |
| [bad-key-starves-slow-backend](bad-key-starves-slow-backend.md) | One key with an error got a healthy, slow backend throttled |
| [bad-row-fails-its-batch](bad-row-fails-its-batch.md) | One bad row failed its whole batch |
| [bad-row-plans-every-key](bad-row-plans-every-key.md) | One bad row timed out a query that is slow to plan |
| [bad-row-search-times-out-slow-query](bad-row-search-times-out-slow-query.md) | The search for bad rows timed out a slow query |
| [bad-rows-time-out-good-keys](bad-rows-time-out-good-keys.md) | A few bad rows timed out most good keys |
| [bad-time-key-hides-its-batch](bad-time-key-hides-its-batch.md) | One key that is no time made its whole batch "not found" |
| [bad-token-file-replaces-good](bad-token-file-replaces-good.md) | A token file with an unprintable character replaced a good token |
| [batch-skips-spelling-check](batch-skips-spelling-check.md) | A feed renewed a batch's value under a spelling that it never names |
| [bean-inner-hides-outer-transaction](bean-inner-hides-outer-transaction.md) | Two ways for a Spring transaction to miss its repeat |
| [before-commit-eviction-lost-in-crash](before-commit-eviction-lost-in-crash.md) | Evictions made just before the commit were not in the transaction |
| [bench-gives-up-after-four-servers](bench-gives-up-after-four-servers.md) | `bench` failed pages while part of a fleet started |
| [bench-loses-pages-of-a-dead-fleet](bench-loses-pages-of-a-dead-fleet.md) | `bench` counted no page while every server was down |
| [big-row-crash-loops-relay](big-row-crash-loops-relay.md) | One large row ended the relay, and again at each restart |
| [bigint-migration-fails-new-keys](bigint-migration-fails-new-keys.md) | A widened key column failed every large key |
| [binlog-position-outlives-snapshot](binlog-position-outlives-snapshot.md) | A position in the binary log outlives a machine's snapshot |
| [binlog-replay-aborts](binlog-replay-aborts.md) | A running reader broke point-in-time recovery |
| [blame-ignores-other-kinds](blame-ignores-other-kinds.md) | The backend that slowed a second kind of page had 0% of the blame |
| [blind-link-outlives-failover](blind-link-outlives-failover.md) | One hung connection kept a Redis user without INFO on the old primary |
| [blind-redis-fresh-read](blind-redis-fresh-read.md) | A Redis user without `+info` made a fresh read of the old primary |
| [blocked-callbacks-delay-other-backends](blocked-callbacks-delay-other-backends.md) | One backend's blocked callbacks delayed another's |
| [blocked-handlers-unbounded-threads](blocked-handlers-unbounded-threads.md) | Handlers of failure that blocked took a thread each |
| [blocked-log](blocked-log.md) | A stalled log reader hung a server's lookups |
| [boots-cache2k-loses-puts](boots-cache2k-loses-puts.md) | Puts were lost if Spring Boot would have made a Cache2k manager |
| [boots-caffeine-spec-is-dropped](boots-caffeine-spec-is-dropped.md) | A loader's values lost the app's expiry and size limit |
| [boots-hazelcast-loses-puts](boots-hazelcast-loses-puts.md) | Puts were lost if Spring Boot would have made a grid's manager |
| [boots-jcache-loses-written-puts](boots-jcache-loses-written-puts.md) | Puts to a write-through JCache of Spring Boot's manager were lost |
| [boots-manager-name-is-gone](boots-manager-name-is-gone.md) | Apps that name, advise or wrap Spring Boot's manager fail |
| [boots-redis-prefix-merges-tenants](boots-redis-prefix-merges-tenants.md) | Tenants that Spring Boot's Redis settings kept apart shared their values |
| [broker-fault-lets-probes-through](broker-fault-lets-probes-through.md) | A broker's crash let first probes reach other consumers |
| [budget-ignores-deadline](budget-ignores-deadline.md) | A fetch budget held the queue where every lookup timed out |
| [budget-ignores-kinds](budget-ignores-kinds.md) | A budget knew nothing of kinds of page |
| [budget-outlasts-short-outage](budget-outlasts-short-outage.md) | A short outage started a budget as it ended |
| [budget-outlasts-stall](budget-outlasts-stall.md) | Lookups went on failing after a slow backend's stall |
| [budget-outlasts-surge](budget-outlasts-surge.md) | A budget stuck far below a slow backend's capacity |
| [budget-starves-erring-backend](budget-starves-erring-backend.md) | A budget failed most good lookups of a slow backend that had some errors |
| [budget-sustains-overload](budget-sustains-overload.md) | A fetch budget keeps a backend overloaded after the cause has gone |
| [bulk-append-loses-its-repeats](bulk-append-loses-its-repeats.md) | A large append lost its repeats |
| [bulk-append-repeats-reset-feed](bulk-append-repeats-reset-feed.md) | The repeats of a bulk append overflowed the log |
| [bulk-carried-values-stop-feed](bulk-carried-values-stop-feed.md) | After an import, a relay asked for the same huge reply for ever |
| [bulk-drop-bypasses-pool](bulk-drop-bypasses-pool.md) | A bulk of drops turned the pool off |
| [bulk-drop-empties-healthy-peers](bulk-drop-empties-healthy-peers.md) | A bulk of drops emptied the backend on healthy peers |
| [bulk-drop-is-late-and-empties-peers](bulk-drop-is-late-and-empties-peers.md) | A bulk of drops was late, and emptied healthy peers |
| [bulk-feed-holds-deadline-timer](bulk-feed-holds-deadline-timer.md) | A bulk write at one backend makes other backends' callbacks late |
| [bulk-feeds-silence-quiet-feed](bulk-feeds-silence-quiet-feed.md) | Bulk loads in hundreds of backends silenced a quiet backend's feed |
| [bulk-of-carried-values-wedges-feed](bulk-of-carried-values-wedges-feed.md) | Repeats of one huge poll kept each other from finishing |
| [bulk-update-ends-relay](bulk-update-ends-relay.md) | One bulk update ended a relay that followed several backends |
| [burst-test-fails-under-load](burst-test-fails-under-load.md) | The test of a burst of large values failed on a busy machine |
| [burst-test-outlives-its-values](burst-test-outlives-its-values.md) | A test of HTTP/2 bursts failed when it ran slowly |
| [busy-backend-hides-repeated-dates](busy-backend-hides-repeated-dates.md) | The check of dates never fired on a busy backend |
| [busy-connections-bar-a-retry](busy-connections-bar-a-retry.md) | A retry was given up if every connection was busy at that instant |
| [busy-groups-lose-cache-in-crash](busy-groups-lose-cache-in-crash.md) | Steady changes to groups lost a whole cache in a crash |
| [busy-pool-holds-evictions](busy-pool-holds-evictions.md) | A queued eviction waited behind the app's busy pool |
| [busy-timer-makes-callbacks-late](busy-timer-makes-callbacks-late.md) | An app's callbacks were late whenever the cache's timer was busy |
| [by-hand-inner-hides-outer-transaction](by-hand-inner-hides-outer-transaction.md) | A transaction that was run by hand hid an outer one |
| [cache-bean-evictions-are-lost](cache-bean-evictions-are-lost.md) | Evictions through a Cache bean reached nothing |
| [cache-kept-in-field-evicts-nothing](cache-kept-in-field-evicts-nothing.md) | An eviction through a field went unheard |
| [cache-loader-deadlocks-pool](cache-loader-deadlocks-pool.md) | An app with a CacheLoader froze |
| [cached-method-keeps-left-out-part](cached-method-keeps-left-out-part.md) | A cached method kept a part that was left out |
| [cacheput-lets-loader-keep-old-row](cacheput-lets-loader-keep-old-row.md) | A loader kept the row that it read before a put's commit |
| [caffeine-beans-expiry-is-ignored](caffeine-beans-expiry-is-ignored.md) | An expiry that the app set in Java became 10 minutes |
| [callable-fails-after-its-timeout](callable-fails-after-its-timeout.md) | A Callable failed after its request's timeout |
| [callbacks-start-late](callbacks-start-late.md) | In a burst of thousands of callbacks that block, some start past the deadline |
| [cascade-names-parents-spelling](cascade-names-parents-spelling.md) | A cascade named its keys as the parent spells them |
| [case-blind-collation-is-accepted](case-blind-collation-is-accepted.md) | A collation that ignores case was accepted for a key |
| [cast-taken-for-a-secret](cast-taken-for-a-secret.md) | A query with `secret::text` was refused |
| [caught-duplicate-fails-commit](caught-duplicate-fails-commit.md) | The eviction's insert failed a method that had succeeded |
| [caught-feed-keeps-long-bound](caught-feed-keeps-long-bound.md) | A feed that was caught kept its longer bound |
| [ceilings-from-our-own-delay](ceilings-from-our-own-delay.md) | Servers that were short of processor time taught the allocator false ceilings |
| [change-table-misses-migrations](change-table-misses-migrations.md) | A change table renewed values through some migrations and spellings |
| [changed-role-default-serves-old-schema](changed-role-default-serves-old-schema.md) | Fetches went on with a role's old defaults |
| [changelog-on-connector-serves-late](changelog-on-connector-serves-late.md) | A connector's value was renewed between a ChangeLog's repeats |
| [changelog-reset-skips-settling](changelog-reset-skips-settling.md) | After a ChangeLog's reset, a value from before a commit was renewed |
| [changing-keys-hoard-space](changing-keys-hoard-space.md) | A slow backend whose keys change more often than they are read takes space that cannot help it |
| [chart-refuses-usual-pod-labels](chart-refuses-usual-pod-labels.md) | The chart could not be installed with an app's usual labels |
| [chart-status-finds-no-controller](chart-status-finds-no-controller.md) | `status` found no controller in the chart's fleet |
| [checkout-gets-cached-thin-value](checkout-gets-cached-thin-value.md) | A checkout got a thin value that a worker had cached |
| [clean-restart-after-drops-empties-cell](clean-restart-after-drops-empties-cell.md) | A clean restart after many drops refetched the cell's entries |
| [clean-stop-fails-peers](clean-stop-fails-peers.md) | A clean stop failed lookups on the other servers |
| [clean-stop-skips-roll-call](clean-stop-skips-roll-call.md) | A server that had stopped cleanly served dropped keys |
| [clearing-caches-exhausts-heap](clearing-caches-exhausts-heap.md) | Clearing small annotated caches filled a Spring app's heap |
| [client-certificates-share-values](client-certificates-share-values.md) | A source with another client certificate kept the old tenant's values |
| [clock-step-fails-feedless-lookups](clock-step-fails-feedless-lookups.md) | A forward step of the wall clock fails lookups at a slow backend with no feed |
| [clock-step-fails-lookups](clock-step-fails-lookups.md) | A small forward step of the wall clock failed lookups |
| [close-gives-up-on-absent-peers](close-gives-up-on-absent-peers.md) | A job that closed with no peer in reach lost its invalidations |
| [close-loses-last-invalidations](close-loses-last-invalidations.md) | A job that closed its cache lost its last invalidations |
| [closed-handshakes-held-in-queue](closed-handshakes-held-in-queue.md) | Closed connections held their TLS state in the handshake queue |
| [closed-link-fails-next-miss](closed-link-fails-next-miss.md) | The first miss after Redis closes a busy connection fails |
| [cluster-forgets-old-password](cluster-forgets-old-password.md) | Once one Redis node took a new password, no other was offered the old one |
| [cluster-switch-leaves-stale-copies](cluster-switch-leaves-stale-copies.md) | One Redis Cluster's feed renewed another's values |
| [coherence-grpc-client-is-no-grid](coherence-grpc-client-is-no-grid.md) | Coherence's gRPC client was not known as a grid |
| [cold-fill-says-space-is-no-help](cold-fill-says-space-is-no-help.md) | Just after a cold fill, `status` said that more space would not help |
| [column-grant-hides-namesake](column-grant-hides-namesake.md) | A namesake that was granted by column was not seen |
| [compaction-leaves-older-carried-value](compaction-leaves-older-carried-value.md) | Compaction left a server with an older carried value |
| [compilation-count-follows-the-clock](compilation-count-follows-the-clock.md) | A test of the warm-up counted what a feed's timers got compiled |
| [completion-stage-is-not-refused](completion-stage-is-not-refused.md) | A cached method that returned CompletionStage was not refused |
| [compressed-error-is-cached](compressed-error-is-cached.md) | A compressed error was cached as the value |
| [configurer-keeps-caffeine](configurer-keeps-caffeine.md) | A CachingConfigurer silently kept Caffeine |
| [continue-skips-the-queue](continue-skips-the-queue.md) | `100 Continue` was sent out of turn, or not at all |
| [controller-wants-feed-password](controller-wants-feed-password.md) | A controller left out a new backend whose feed named a password variable |
| [corrected-source-keeps-wrong-entries](corrected-source-keeps-wrong-entries.md) | Correcting `max_keys` or `cache_buster` kept the wrong entries |
| [crash-loses-acknowledged-drops](crash-loses-acknowledged-drops.md) | A crash lost drops that had been acknowledged |
| [crashed-replica-times-lookups-out](crashed-replica-times-lookups-out.md) | A replica that crashed behind a proxy timed lookups out |
| [crashes-lose-outstanding-fetches](crashes-lose-outstanding-fetches.md) | Two kinds of crash lose track of outstanding fetches |
| [create-database-option-resets-feeds-for-ever](create-database-option-resets-feeds-for-ever.md) | An option of the URL reset the feeds for ever |
| [cursor-fetch-hangs-the-start](cursor-fetch-hangs-the-start.md) | A cursor hung the app's start |
| [customizer-loses-boots-caches](customizer-loses-boots-caches.md) | Customizers ran without Spring Boot's cache names |
| [cut-fetches-use-up-concurrency](cut-fetches-use-up-concurrency.md) | Fetches whose connection broke used up the source's concurrency |
| [cut-home-fails-cell](cut-home-fails-cell.md) | A server cut off from a backend failed its peers' lookups |
| [cut-home-multiplies-fetches](cut-home-multiplies-fetches.md) | When one server lost its route to a backend, every other fetched its keys |
| [cut-off-disk-confirms-alone](cut-off-disk-confirms-alone.md) | A cut-off server's disk confirms a drop alone, and can then be lost |
| [cut-off-home-fails-peers](cut-off-home-fails-peers.md) | A cut-off server with no pages of its own kept failing its peers' lookups |
| [cut-off-relay-expires-entries](cut-off-relay-expires-entries.md) | A cut-off relay expired entries every 5 s when any deadline was 1.5 s |
| [damaged-disk-stops-start](damaged-disk-stops-start.md) | A damaged inode stopped every start |
| [dashboard-hides-slow-pages](dashboard-hides-slow-pages.md) | The dashboard hid slow pages, kept an old error, and buried what a move did |
| [dashboard-outlasts-its-figures](dashboard-outlasts-its-figures.md) | The dashboard said things that its own tables contradicted |
| [dashboard-says-false-things](dashboard-says-false-things.md) | The dashboard, `status` and reports said false things |
| [data-only-restore-fails](data-only-restore-fails.md) | A dump of rows alone failed over our tables |
| [database-field-faults](database-field-faults.md) | Five faults of the database sources in ordinary set-ups |
| [datestyle-default-ignored](datestyle-default-ignored.md) | The database's order of dates was ignored |
| [dead-address-returns-each-minute](dead-address-returns-each-minute.md) | A dead machine behind an HTTP name failed lookups once a minute |
| [dead-idle-links-tested-in-turn](dead-idle-links-tested-in-turn.md) | Idle connections that had been dropped were tested one after another |
| [dead-kept-cache-skips-pull](dead-kept-cache-skips-pull.md) | A kept cache that could not be renewed skipped the pull |
| [dead-lan-host-goes-first-again](dead-lan-host-goes-first-again.md) | A host that was switched off kept going first again |
| [dead-machine-bars-keys-after-failover](dead-machine-bars-keys-after-failover.md) | Hot keys failed for 11 s after a service had failed over |
| [debezium-accepts-unlogged-partition](debezium-accepts-unlogged-partition.md) | A Debezium feed accepted a table with an unlogged partition |
| [debezium-feed-deadlocks-migration](debezium-feed-deadlocks-migration.md) | A Debezium feed made PostgreSQL abort a migration of partitions |
| [debezium-feed-fills-database-connections](debezium-feed-fills-database-connections.md) | A Debezium feed used up PostgreSQL's connections behind a lock |
| [debezium-follows-cached-name](debezium-follows-cached-name.md) | An embedded Debezium feed could probe an old primary for 30 s |
| [debezium-misses-altered-view](debezium-misses-altered-view.md) | A Debezium feed missed ALTER VIEW |
| [debezium-misses-kafka-restore](debezium-misses-kafka-restore.md) | With Debezium, a kept cache skipped writes after Kafka was restored |
| [debezium-misses-new-primary-key](debezium-misses-new-primary-key.md) | Debezium's feed missed a primary key that moved |
| [debezium-misses-new-slot-while-cut-off](debezium-misses-new-slot-while-cut-off.md) | A slot that was made again while no probe was written went unseen |
| [debezium-misses-schema-leaving-publication](debezium-misses-schema-leaving-publication.md) | A Debezium feed missed a schema leaving its publication |
| [debezium-on-standby-hides-dropped-table](debezium-on-standby-hides-dropped-table.md) | A connector that read a standby restarted unseen |
| [debezium-on-standby-never-starts-feed](debezium-on-standby-never-starts-feed.md) | With a connector on a standby, the log gave a cure that could not help |
| [debezium-probes-fail-behind-pooler](debezium-probes-fail-behind-pooler.md) | Debezium's probes failed behind a pooler |
| [debezium-probes-fill-log-while-down](debezium-probes-fill-log-while-down.md) | Debezium's probes filled PostgreSQL's log while the connector was down |
| [debezium-probes-grow-with-square-of-backends](debezium-probes-grow-with-square-of-backends.md) | Each Debezium backend writes its own probes, and reads everyone's |
| [debezium-settings-hide-writes](debezium-settings-hide-writes.md) | Debezium's column settings hide writes from the feed |
| [debezium-trusts-another-publication](debezium-trusts-another-publication.md) | A Debezium feed was satisfied by a publication that the connector does not use |
| [debezium-vouches-for-old-primary](debezium-vouches-for-old-primary.md) | A Debezium feed vouched for an old primary for a second after the address had moved |
| [decimal-ids-give-not-found](decimal-ids-give-not-found.md) | Neighbouring DECIMAL ids were "not found" |
| [decoder-failure-unwrapped](decoder-failure-unwrapped.md) | A decoder's exception got past catch (LookupException) |
| [deep-overload-gets-no-budget](deep-overload-gets-no-budget.md) | A queue longer than a fetch's lifetime got no budget |
| [default-ids-clash](default-ids-clash.md) | Servers with one default id lost each other's drops |
| [default-tables-scan-other-schemas](default-tables-scan-other-schemas.md) | A Kafka feed on one MySQL table surveyed every schema of the server |
| [delayed-drop-outlives-bound](delayed-drop-outlives-bound.md) | A drop's time on the wire was added to its 2 s |
| [delays-taken-for-queues](delays-taken-for-queues.md) | Delays were taken for queues, and some queues were missed |
| [deleted-key-turns-nonce-off](deleted-key-turns-nonce-off.md) | One deleted key turned the nonce off for good |
| [departed-kind-keeps-its-space](departed-kind-keeps-its-space.md) | One page of a major kind moved most of the cache, for good |
| [departed-peers-delay-every-redial](departed-peers-delay-every-redial.md) | Dead peers delayed the redial of a live one |
| [deploy-empties-long-bound-backend](deploy-empties-long-bound-backend.md) | A deploy empties a backend that has a longer bound and no feed |
| [deploy-verdict-gives-no-reason](deploy-verdict-gives-no-reason.md) | A relay's restart during a deploy was reported as an omitted change |
| [deputies-hide-lost-drops](deputies-hide-lost-drops.md) | A returning server kept dropped values when only deputies could tell it |
| [deputy-discards-healthy-homes-answers](deputy-discards-healthy-homes-answers.md) | A deputy threw away what a home had just fetched |
| [dirty-read-outlasts-rollback](dirty-read-outlasts-rollback.md) | A row that was read uncommitted stayed cached after its rollback |
| [discarded-requests-keep-app-shedding](discarded-requests-keep-app-shedding.md) | After an overload, an idle app went on refusing every miss |
| [disk-in-state-directory](disk-in-state-directory.md) | No server of `up` or `bench` could start with a disk |
| [disk-outlives-a-drop](disk-outlives-a-drop.md) | A disk outlived the record of a drop |
| [disk-threads-end-silently](disk-threads-end-silently.md) | One unexpected error ended a disk's reads or writes for good |
| [distant-redis-feed-renews-nothing](distant-redis-feed-renews-nothing.md) | A distant Redis's feed kept no entries under a long deadline |
| [distant-redis-loses-hits-again](distant-redis-loses-hits-again.md) | A distant Redis's feed again keeps fewer entries under a long deadline |
| [dns-blip-ends-server-for-good](dns-blip-ends-server-for-good.md) | A restart during a DNS fault ended a server for good |
| [dns-blip-outlasts](dns-blip-outlasts.md) | One failed name lookup kept a recovered backend down |
| [dns-outage-fails-http](dns-outage-fails-http.md) | Trouble in DNS failed an HTTP backend's lookups |
| [dns-outage-fails-verified-mysql](dns-outage-fails-verified-mysql.md) | With verify-full, a DNS outage failed every MySQL lookup |
| [downtime-makes-kept-drops-later](downtime-makes-kept-drops-later.md) | A stop made a server's kept drops look later |
| [drifted-replica-is-read](drifted-replica-is-read.md) | A replica that an administrator had written to was read |
| [drop-confirmed-before-it-left](drop-confirmed-before-it-left.md) | A confirmed drop was lost with its machine |
| [drop-during-rename-is-lost](drop-during-rename-is-lost.md) | `drop` reached half of a fleet that was changing its name |
| [drop-fails-peers-reads](drop-fails-peers-reads.md) | A drop on one server made plain reads time out on the others |
| [drop-goes-to-another-fleet](drop-goes-to-another-fleet.md) | `drop` emptied another fleet |
| [drop-misses-other-servers](drop-misses-other-servers.md) | A drop left the old value on the other servers |
| [drop-misses-spring-key](drop-misses-spring-key.md) | A drop of a Spring cache's key reported success and dropped nothing |
| [drop-skips-kept-backend](drop-skips-kept-backend.md) | `drop` counted a server that had kept the backend, but not opened it |
| [drop-skips-paused-home](drop-skips-paused-home.md) | A drop never reached a home that was paused |
| [drop-undone-by-restarted-home](drop-undone-by-restarted-home.md) | A home that restarted with its memory undid the drops made while it was away |
| [drop-undone-by-slow-fetch](drop-undone-by-slow-fetch.md) | A fetch from before a drop was stored after it |
| [drop-unheard-by-a-cell](drop-unheard-by-a-cell.md) | A drop never reached a cell that its server had not heard from |
| [drop-with-a-star-does-nothing](drop-with-a-star-does-nothing.md) | TB.DROP answered OK to a Redis pattern, and dropped nothing |
| [dropped-keys-bypass-pool](dropped-keys-bypass-pool.md) | For a minute after a drop, its server fetched keys that the cell held fresh |
| [dropped-search-config-fails-all](dropped-search-config-fails-all.md) | A default that a login only warns of failed every fetch |
| [dropped-slice-is-still-served](dropped-slice-is-still-served.md) | A dropped slice was still served on the dropping server |
| [dropped-value-refreshes-late](dropped-value-refreshes-late.md) | A dropped value was refreshed only in its last moments |
| [dropped-value-reread-from-replica](dropped-value-reread-from-replica.md) | A peer read dropped values again from a lagging replica |
| [dropper-forgets-absent-peer](dropper-forgets-absent-peer.md) | The server that dropped a key served its old value once its link to the key's home had closed |
| [dropper-takes-old-value-back](dropper-takes-old-value-back.md) | The server that dropped a key took its old value back from a peer |
| [drops-echo-between-cells](drops-echo-between-cells.md) | Drops echoed between cells until whole backends were flushed |
| [drops-exhaust-heap](drops-exhaust-heap.md) | Remembered drops filled the heap |
| [drops-queue-behind-large-values](drops-queue-behind-large-values.md) | Drops waited behind large values |
| [drops-skip-servers-in-rollout](drops-skip-servers-in-rollout.md) | Drops skipped the servers on the other side of a rollout |
| [drops-skip-zone-without-controller](drops-skip-zone-without-controller.md) | Drops skipped a zone that had lost its controller |
| [drops-stay-in-a-named-cell](drops-stay-in-a-named-cell.md) | With no controller, a drop stayed in its cell |
| [drops-stop-at-32-cells](drops-stop-at-32-cells.md) | A fleet's 33rd cell heard no drops |
| [each-drop-costs-more-in-a-larger-fleet](each-drop-costs-more-in-a-larger-fleet.md) | Each drop cost every server more in a larger fleet |
| [early-certificate-is-never-taken](early-certificate-is-never-taken.md) | A certificate that arrived seconds early was never taken |
| [early-key-lookup-loses-inner-commit](early-key-lookup-loses-inner-commit.md) | A key that was worked out early lost a confirmed inner write |
| [early-key-lookup-rolls-write-back](early-key-lookup-rolls-write-back.md) | A key that was worked out at a suspension rolled the write back |
| [edit-in-outage-empties-backend](edit-in-outage-empties-backend.md) | An edit during a backend's outage evicted its whole cache |
| [edit-replaces-kinds-in-code](edit-replaces-kinds-in-code.md) | An edit of the fleet file replaced the kinds that were declared in code |
| [edited-backend-passes-fetch-cap](edited-backend-passes-fetch-cap.md) | A backend that an edit opens anew gets twice `max_fetches` |
| [editions-lose-zeros](editions-lose-zeros.md) | gRPC's JSON lost zeros in files that use Protobuf's editions |
| [edits-and-clocks-lose-outstanding-fetches](edits-and-clocks-lose-outstanding-fetches.md) | An edit or a clock's step can lose track of outstanding fetches |
| [ehcache-template-writer-deletes-rows](ehcache-template-writer-deletes-rows.md) | The writer of an Ehcache template was not recognised |
| [embedded-dns-cached-30-s](embedded-dns-cached-30-s.md) | An embedded cache followed a DNS name 30 s late |
| [embedded-feed-stays-with-old-kafka](embedded-feed-stays-with-old-kafka.md) | An embedded feed stayed with the old Kafka cluster after its name had moved |
| [empty-batch-fails-without-witness](empty-batch-fails-without-witness.md) | Every lookup failed in a region that had no items |
| [empty-dropper-forgets-drops](empty-dropper-forgets-drops.md) | A server that held no entry lost its drops at a clean stop |
| [empty-restart-replays-backlog](empty-restart-replays-backlog.md) | A server that kept no entry replays its feed's backlog |
| [encrypted-log-cannot-be-resumed](encrypted-log-cannot-be-resumed.md) | An encrypted binary log could not be resumed |
| [ended-verdict-revives-values](ended-verdict-revives-values.md) | A server that never reached its feed served old values again after a verdict |
| [ending-threads-stall-new-ones](ending-threads-stall-new-ones.md) | After a burst of blocked callbacks, no thread could start for over a second |
| [engine-failure-strands-fetches](engine-failure-strands-fetches.md) | A failure inside the engine could strand fetches |
| [entity-keys-share-one-entry](entity-keys-share-one-entry.md) | Keys with one hash code shared one entry |
| [entry-outlives-time-to-live](entry-outlives-time-to-live.md) | Annotated entries outlived their time to live |
| [errmsg-ok-fails-absent-keys](errmsg-ok-fails-absent-keys.md) | A service that says `"errmsg": "ok"` failed every absent key |
| [error-after-first-line-is-cached](error-after-first-line-is-cached.md) | An error on a later line of one key's reply was cached |
| [error-in-a-list-gives-not-found](error-in-a-list-gives-not-found.md) | An error inside a list, or late in a message, gave "not found" |
| [error-inside-reply-draws-calls](error-inside-reply-draws-calls.md) | An instance that failed inside successful replies drew the most calls |
| [error-is-kept-as-value](error-is-kept-as-value.md) | An error in a reply with status 200 was renewed as a value |
| [etags-have-no-shared-bound](etags-have-no-shared-bound.md) | Each backend's ETags could take 3 MB of heap |
| [event-streams-raise-alarm](event-streams-raise-alarm.md) | Event streams put a quick fleet over its goal |
| [exact-tmpfs-leaves-no-room-for-policy](exact-tmpfs-leaves-no-room-for-policy.md) | On a tmpfs of the cache's own size, no policy was saved |
| [exchanged-table-stays-not-found](exchanged-table-stays-not-found.md) | A Kafka feed missed a table that was exchanged with a partition and back |
| [expired-self-signed-certificate-is-taken](expired-self-signed-certificate-is-taken.md) | An expired self-signed certificate was taken |
| [expiring-values-undo-verdict](expiring-values-undo-verdict.md) | Values with a time to live passed the guard against a caught feed |
| [explain-says-silent-feed-renews](explain-says-silent-feed-renews.md) | `explain` said that a silent feed renews an entry |
| [extension-default-fails-pooled-fetches](extension-default-fails-pooled-fetches.md) | A library's default setting failed every pooled fetch |
| [failed-disk-stops-start](failed-disk-stops-start.md) | A full or read-only disk stopped the server from starting |
| [failed-get-shifts-lua-pipeline](failed-get-shifts-lua-pipeline.md) | A failed `GET` shifts the replies of redis-lua's pipeline |
| [failed-handshake-skips-other-addresses](failed-handshake-skips-other-addresses.md) | A failed TLS handshake failed lookups that other addresses could serve |
| [failed-lookup-shifts-replies](failed-lookup-shifts-replies.md) | After one failed lookup in an MGET, some clients read other keys' values |
| [failed-move-slows-every-drop](failed-move-slows-every-drop.md) | After a failed move, every drop took 2 s |
| [failed-node-reads-as-not-found](failed-node-reads-as-not-found.md) | A failed node's keys were "not found", in a list of absent keys |
| [failed-second-start-hides-drops](failed-second-start-hides-drops.md) | A second start by mistake cut the running server off from drops |
| [failed-shard-gives-not-found](failed-shard-gives-not-found.md) | A failed shard's keys were "not found", though every reply said that it was down |
| [failed-shard-read-as-absence](failed-shard-read-as-absence.md) | "No such host" was read as "no such key" |
| [failing-backend-gets-unlimited-retries](failing-backend-gets-unlimited-retries.md) | A backend that began to fail got every miss twice |
| [failing-grpc-address-draws-calls](failing-grpc-address-draws-calls.md) | An instance that failed at once drew most of the calls |
| [failing-loads-look-healthy](failing-loads-look-healthy.md) | An annotated cache whose loads all failed showed as healthy |
| [failover-during-restart-keeps-lost-values](failover-during-restart-keeps-lost-values.md) | A kept cache outlived its database's failover |
| [failover-to-copied-standby-keeps-entries](failover-to-copied-standby-keeps-entries.md) | A failover to a cold copy dropped no entries |
| [fan-out-overflows-stack](fan-out-overflows-stack.md) | A fan-out of blocking lookups overflowed the stack |
| [fatal-edit-shown-in-force](fatal-edit-shown-in-force.md) | Edits that no server could start from were shown as in force |
| [fault-stays-not-found](fault-stays-not-found.md) | A passing fault left keys "not found" |
| [feed-ignores-pools-tls](feed-ignores-pools-tls.md) | The annotations' feed dropped the pool's TLS settings |
| [feed-keeps-new-server-out](feed-keeps-new-server-out.md) | One backend's deploy kept a new server out of its cell for 5 s |
| [feed-polls-exhaust-ports](feed-polls-exhaust-ports.md) | Polls of many HTTP feeds used up the machine's ports |
| [feed-stays-with-old-kafka-cluster](feed-stays-with-old-kafka-cluster.md) | A feed vouched from the old Kafka cluster after its name moved |
| [feedless-drops-lost-in-clean-stop](feedless-drops-lost-in-clean-stop.md) | A backend with no feed lost its drops in a clean stop |
| [feedless-peer-keeps-missed-drops](feedless-peer-keeps-missed-drops.md) | With no feed, a server that had missed too many drops kept its entries |
| [fetch-waits-for-no-look](fetch-waits-for-no-look.md) | A fetch waited for a failover check that nobody had started |
| [first-bulk-drop-silently-lost](first-bulk-drop-silently-lost.md) | A server that was away for a peer's first bulk of drops neither heard them nor gave up its entries |
| [first-http2-page-is-garbled](first-http2-page-is-garbled.md) | Pages in a new HTTP/2 connection's first bytes were garbled |
| [first-password-waits-for-restart](first-password-waits-for-restart.md) | A password that is added to a running backend waits for a restart |
| [first-reader-prunes-tests-evidence](first-reader-prunes-tests-evidence.md) | Tests missed an eviction that had committed with its write |
| [flush-under-long-bound-ends-pooling](flush-under-long-bound-ends-pooling.md) | One flush under a longer bound ended pooling |
| [flushes-make-disk-unrecoverable](flushes-make-disk-unrecoverable.md) | Clearing a backend stalled the others, and every later start |
| [follower-ends-on-error](follower-ends-on-error.md) | An Error ended a Redis or PostgreSQL feed for good |
| [forgotten-server-confirms-drop](forgotten-server-confirms-drop.md) | A server was let go by a majority that it could not count |
| [free-space-decides-capacity](free-space-decides-capacity.md) | A full tmpfs cost a server its kept cache |
| [fresh-read-from-peer-cache](fresh-read-from-peer-cache.md) | A fresh read was answered from a peer's cache |
| [fresh-read-misses-write-behind-immutable](fresh-read-misses-write-behind-immutable.md) | A kept plan held the result of an IMMUTABLE function |
| [fresh-read-remembers-oversize](fresh-read-remembers-oversize.md) | A fresh read called a value too large after it had shrunk |
| [fresh-read-takes-earlier-fetch](fresh-read-takes-earlier-fetch.md) | A fresh read took the answer of a fetch that began before it |
| [fresh-reads-hoard-space](fresh-reads-hoard-space.md) | A backend that could never hit held half the cache |
| [fresh-reads-of-hot-key-time-out](fresh-reads-of-hot-key-time-out.md) | Fresh reads of one slow key timed out behind each other, though there were peers |
| [fresh-reads-survey-without-pause](fresh-reads-survey-without-pause.md) | Fresh reads surveyed a Redis Cluster without pause |
| [frozen-grpc-address-fails-all](frozen-grpc-address-fails-all.md) | One frozen gRPC instance failed the healthy instances' lookups |
| [full-database-fails-lookups](full-database-fails-lookups.md) | A refused extra connection failed lookups that an open one could serve |
| [full-database-freezes-app](full-database-freezes-app.md) | With no free connection, a few rollbacks froze the app |
| [full-disk-doubles-memory](full-disk-doubles-memory.md) | A restart on a full disk held the capacity twice |
| [full-executor-fails-plain-joins](full-executor-fails-plain-joins.md) | A full executor failed lookups that had no callback |
| [full-link-fails-nearly-every-page](full-link-fails-nearly-every-page.md) | A full link failed nearly every page |
| [full-notes-confirm-unrecorded-drop](full-notes-confirm-unrecorded-drop.md) | A drop was confirmed though no note had room for it |
| [full-pool-stalls-for-minutes](full-pool-stalls-for-minutes.md) | Stages that waited for a full pool stalled it for minutes |
| [full-redis-loses-open-connections](full-redis-loses-open-connections.md) | A user without INFO lost its connections when Redis was full |
| [full-restart-resets-split](full-restart-resets-split.md) | After a restart of the whole fleet, one new server reset the split |
| [full-store-declines-left-out-part](full-store-declines-left-out-part.md) | A full store declines a part that was left out |
| [function-hides-partitions](function-hides-partitions.md) | Behind an SQL function, a fetch locked every partition |
| [function-own-setting-fails-pooled-fetches](function-own-setting-fails-pooled-fetches.md) | A query that set its own variable failed every pooled lookup |
| [gate-refuses-a-few-minor-pages](gate-refuses-a-few-minor-pages.md) | A late loop refused even a single crawler |
| [gateway-change-repeats-old-drops](gateway-change-repeats-old-drops.md) | Each change of gateway repeated old drops in a half-upgraded zone |
| [gateway-crash-loses-drop](gateway-crash-loses-drop.md) | A drop from another zone died with its gateway |
| [gateway-errors-starve-good-keys](gateway-errors-starve-good-keys.md) | A gateway's quick 502s for some keys made other keys time out |
| [gateway-without-backend-stops-drops](gateway-without-backend-stops-drops.md) | A gateway that lacked a backend stopped its drops |
| [generated-id-rolls-write-back](generated-id-rolls-write-back.md) | A key that existed only after the flush rolled the write back |
| [generated-key-stops-debezium-feed](generated-key-stops-debezium-feed.md) | A generated key column passed the checks of Debezium's feed |
| [get-runs-other-tasks](get-runs-other-tasks.md) | A blocking lookup ran the app's other tasks, and came back late with an old value |
| [get-then-put-never-hits](get-then-put-never-hits.md) | The app's own get and put never hit in a lasting cache |
| [goaway-fails-http2-pages](goaway-fails-http2-pages.md) | Asking HTTP/2 clients to move failed their pages |
| [grant-within-one-fetch](grant-within-one-fetch.md) | A grant that came and went within one fetch left its value cached |
| [grid-get-with-loader-overwrites-rows](grid-get-with-loader-overwrites-rows.md) | A get with a loader ignored the grid, so the next put overwrote its row |
| [group-changes-exhaust-heap](group-changes-exhaust-heap.md) | One group change in each of many backends filled the heap |
| [grouped-view-scans-table](grouped-view-scans-table.md) | A query on a grouped view scanned its whole table |
| [grouped-view-scans-table-again](grouped-view-scans-table-again.md) | A grouped view was worked out in full again, for large pages |
| [groups-slow-clean-stop](groups-slow-clean-stop.md) | One group change made a large cache's clean stop slow |
| [grown-view-scanned-for-good](grown-view-scanned-for-good.md) | Pages failed after a grouped view's table had grown |
| [grpc-batches-exceed-max-calls](grpc-batches-exceed-max-calls.md) | A gRPC batch of many locales went past `max_calls` |
| [grpc-condition-misreads-fields](grpc-condition-misreads-fields.md) | A gRPC condition misread some kinds of field |
| [grpc-drops-working-connection](grpc-drops-working-connection.md) | A working gRPC connection was given up before its successor had opened |
| [grpc-error-shows-variable](grpc-error-shows-variable.md) | A gRPC request of the wrong type showed its secret to clients |
| [grpc-error-status-gives-not-found](grpc-error-status-gives-not-found.md) | An error inside a gRPC reply gave "not found" |
| [grpc-json-fails-on-any](grpc-json-fails-on-any.md) | An `Any` of a type that was not imported failed its lookup |
| [grpc-json-ignores-max-staleness](grpc-json-ignores-max-staleness.md) | JSON from reflected descriptors lasted under 2 s, whatever the feed or bound |
| [grpc-not-found-list-fails-tablets](grpc-not-found-list-fails-tablets.md) | A gRPC `not_found` list failed two absent keys with "table" in them |
| [grpc-zero-status-gives-not-found](grpc-zero-status-gives-not-found.md) | A status whose zero means failure gave "not found", and absent keys failed |
| [gzip-with-batch-accuses-feed](gzip-with-batch-accuses-feed.md) | With gzip and a batch endpoint, a key had two values |
| [half-close-after-quiet-cuts-reply](half-close-after-quiet-cuts-reply.md) | A half-close after a quiet spell cut a large reply short |
| [half-close-cuts-reply](half-close-cuts-reply.md) | A half-closed client's reply was cut off |
| [half-detached-partition-stays-cached](half-detached-partition-stays-cached.md) | Rows of a half-detached partition stayed cached |
| [half-indexed-view-per-key](half-indexed-view-per-key.md) | A view that an index narrowed only in part was worked out for each key |
| [half-quick-keys-defeat-budget](half-quick-keys-defeat-budget.md) | If half of an overloaded backend's keys are answered at once, nearly all its other lookups fail |
| [half-written-file-is-served](half-written-file-is-served.md) | Half of a fleet file was put in force while its writer stalled |
| [half-written-source](half-written-source.md) | A half-written fleet file left a backend on the wrong source |
| [handlers-use-up-spare-threads](handlers-use-up-spare-threads.md) | Handlers that waited for each other still deadlocked |
| [handover-evicts-pinned-backend](handover-evicts-pinned-backend.md) | A handover evicted another backend far below its pin |
| [handover-skips-keys-in-use](handover-skips-keys-in-use.md) | A handover left behind the keys that were being read |
| [harmless-deploy-fails-absent-keys](harmless-deploy-fails-absent-keys.md) | A deploy that added `"status": "ok"` failed absent keys for ten minutes |
| [harmless-statements-empty-cache](harmless-statements-empty-cache.md) | Harmless statements emptied the cache |
| [hashed-key-is-evicted-on-one-instance](hashed-key-is-evicted-on-one-instance.md) | A hashed key was evicted on one instance |
| [hasty-restart-revives-dropped-values](hasty-restart-revives-dropped-values.md) | A restart that overlapped the old process revived dropped values |
| [hazelcast-beside-jcache-stops-app](hazelcast-beside-jcache-stops-app.md) | A JCache app that had a HazelcastInstance did not start |
| [healed-split-minority-leader-wins](healed-split-minority-leader-wins.md) | After a split healed, the leader of one server unseated the leader of four |
| [healed-split-takes-losers-policy](healed-split-takes-losers-policy.md) | After a split healed, the loser's policy came into force |
| [healed-zone-owned-nothing](healed-zone-owned-nothing.md) | A zone that had only been cut off owned no keys for a minute |
| [heartbeat-makes-recovery-skip-writes](heartbeat-makes-recovery-skip-writes.md) | The replicas' heartbeat made a recovery skip the user's transactions |
| [heartbeat-stops-subscriber](heartbeat-stops-subscriber.md) | The replicas' heartbeat stopped subscribers to a publication of all tables |
| [held-up-drop-of-old-server](held-up-drop-of-old-server.md) | A long page missed a drop that was held up on its way from 0.9.0 |
| [herd-fetched-by-every-server](herd-fetched-by-every-server.md) | A herd on a slow key was fetched by every server |
| [hidden-activity-fails-direct-fetches](hidden-activity-fails-direct-fetches.md) | A database that hides its activity failed every lookup |
| [hit-copies-a-constant](hit-copies-a-constant.md) | A hit copied a constant |
| [hit-differs-from-miss](hit-differs-from-miss.md) | A hit behaved differently from its miss |
| [hit-in-another-zone-is-blamed-on-backend](hit-in-another-zone-is-blamed-on-backend.md) | A hit in another zone was blamed on the backend |
| [home-lost-during-slow-fetch](home-lost-during-slow-fetch.md) | At a slow backend, lookups fail just as their key's home or its route is lost |
| [home-sends-a-copy-for-each-waiting-page](home-sends-a-copy-for-each-waiting-page.md) | A home sent a copy of a value for each page that waited for it |
| [hot-large-value](hot-large-value.md) | A hot, large value was never copied |
| [hot-writes-starve-slow-backend](hot-writes-starve-slow-backend.md) | A few hot keys that were often written cost the slowest backend its space |
| [http-asked-encoding-refused](http-asked-encoding-refused.md) | An encoding that was asked for was refused |
| [http-dead-first-address](http-dead-first-address.md) | One dead machine behind an HTTP name failed lookups in waves |
| [http-deploy-behind-balancer](http-deploy-behind-balancer.md) | A deploy behind a balancer left the feed on the old process |
| [http-follows-name-late](http-follows-name-late.md) | A lightly used HTTP backend followed its name late |
| [http-hit-on-second-header-line](http-hit-on-second-header-line.md) | A cache's hit on a header's second line was served |
| [http-idle-close-race](http-idle-close-race.md) | A service's idle close failed lookups |
| [http-one-address-takes-every-fetch](http-one-address-takes-every-fetch.md) | One of a name's addresses took every HTTP fetch |
| [http-pool-queue-fails-all](http-pool-queue-fails-all.md) | A backend that slowed to 200 ms failed every miss |
| [http-proxy-age-fails-fresh-answers](http-proxy-age-fails-fresh-answers.md) | A fresh answer with `Age: 1` was refused |
| [http-rehearsal-holds-up-start](http-rehearsal-holds-up-start.md) | The HTTP client's rehearsal held up a starved server's start |
| [http-relay-other-tenant](http-relay-other-tenant.md) | A relay with another tenant's token renewed a server's entries |
| [http-reload-fails-lookups](http-reload-fails-lookups.md) | A proxy's graceful reload failed lookups |
| [http-reset-locks-out](http-reset-locks-out.md) | After a feed went back within its epoch, every fetch was refused |
| [http-restore-behind-relay](http-restore-behind-relay.md) | The example service kept its epoch through a restore |
| [http2-burst-closes-other-clients](http2-burst-closes-other-clients.md) | A burst on one HTTP/2 connection closed other clients |
| [http2-refusals-break-clients](http2-refusals-break-clients.md) | Two refusals over HTTP/2 were wrong |
| [https-stuck-handshakes](https-stuck-handshakes.md) | Stuck TLS handshakes outlasted their cause |
| [hung-backend-asked-by-three](hung-backend-asked-by-three.md) | When a backend hangs, three servers fetch one server's key |
| [hung-disk-blocks-callers](hung-disk-blocks-callers.md) | A hung disk could hold up a page's thread, and held up a start for 84 s |
| [hung-disk-exhausts-heap](hung-disk-exhausts-heap.md) | A hung disk exhausted the heap |
| [hung-keys-throttle-quiet-backend](hung-keys-throttle-quiet-backend.md) | A few hung keys throttled a backend that nearly always hits |
| [hung-secret-blocks-rotations](hung-secret-blocks-rotations.md) | One file that hung held up every secret's rotation |
| [hung-shard-throttles-good-keys](hung-shard-throttles-good-keys.md) | A hung shard got the healthy ones throttled |
| [id-given-at-flush-is-foreseen-as-null](id-given-at-flush-is-foreseen-as-null.md) | An id that JPA gives during the commit was taken for null |
| [idle-backend-emptied-by-new-controller](idle-backend-emptied-by-new-controller.md) | A new controller emptied a backend that had no lookups |
| [idle-backend-is-priced](idle-backend-is-priced.md) | A service that never queued had pages refused |
| [idle-backend-slows-clean-restart](idle-backend-slows-clean-restart.md) | One empty backend makes a clean restart take all its keys from its peers |
| [idle-clients-get-no-keepalive](idle-clients-get-no-keepalive.md) | An idle client was first probed after two hours |
| [idle-connections-fail-probes](idle-connections-fail-probes.md) | 256 idle connections failed the probes for 10 s |
| [idle-failure-ratio-zero](idle-failure-ratio-zero.md) | A backend with no fetches had a failure ratio of 0 |
| [idle-fleet-keeps-its-network-full](idle-fleet-keeps-its-network-full.md) | An idle fleet kept its network full |
| [idle-link-keeps-removed-default](idle-link-keeps-removed-default.md) | An idle connection served values under a removed default |
| [immediate-eviction-deletes-later-write](immediate-eviction-deletes-later-write.md) | An immediate eviction was put off, and deleted a later write |
| [incomplete-watch-is-trusted](incomplete-watch-is-trusted.md) | A watch that omits a table is trusted |
| [inherited-collector-stops-start](inherited-collector-stops-start.md) | A collector named in the environment stopped every start |
| [init-connect-holds-table-lock](init-connect-holds-table-lock.md) | With autocommit off in init_connect, a fetch kept its table's lock |
| [inner-commit-not-evicted](inner-commit-not-evicted.md) | Writes that committed inside an evicting method were not evicted with it |
| [install-over-old](install-over-old.md) | Installing over an earlier release mixed their jars |
| [interrupted-load-cached](interrupted-load-cached.md) | What a cancelled load returned was cached |
| [invalidate-lost-in-clean-stop](invalidate-lost-in-clean-stop.md) | An `invalidate` during a clean stop reached no other server |
| [java25-get-runs-other-tasks](java25-get-runs-other-tasks.md) | On Java 25 a blocking lookup still ran the app's other tasks |
| [java25-stage-join-refused](java25-stage-join-refused.md) | Joining a plain stage of a lookup was refused in a large fan-out |
| [jcache-bean-evictions-are-lost](jcache-bean-evictions-are-lost.md) | Evictions through a JCache manager reached no annotated cache |
| [jdbc-escape-bad-row-fails-all](jdbc-escape-bad-row-fails-all.md) | With a JDBC escape in the query, one bad row failed its batch |
| [joined-partitions-all-locked](joined-partitions-all-locked.md) | A join still locked every partition of the joined table |
| [joined-view-worked-out-per-key](joined-view-worked-out-per-key.md) | A grouped view that was joined on another column was worked out for each key |
| [json-error-envelope-gives-not-found](json-error-envelope-gives-not-found.md) | An error under status 200 gave "not found" |
| [kafka-feed-leaks-sockets-under-spring-boot-3](kafka-feed-leaks-sockets-under-spring-boot-3.md) | Under Spring Boot 3.5, a stalled Kafka feed leaked sockets |
| [kafka-feed-misses-database-restore](kafka-feed-misses-database-restore.md) | A Kafka feed renewed values that a restore of the database had undone |
| [kafka-misses-mysql-table-restore](kafka-misses-mysql-table-restore.md) | A Kafka feed missed the restore of one MySQL table |
| [kafka-records-named-no-real-key](kafka-records-named-no-real-key.md) | Some Kafka records named no real key, in silence |
| [kafka-restore-reuses-positions](kafka-restore-reuses-positions.md) | A restored Kafka used a server's position again |
| [kafka-stand-in-resets-compacted-topic](kafka-stand-in-resets-compacted-topic.md) | A new reader took a transaction's marker for compaction |
| [kafka-tests-fail-on-busy-machine](kafka-tests-fail-on-busy-machine.md) | Two Kafka tests failed on a busy machine |
| [kept-cache-handle-is-never-evicted](kept-cache-handle-is-never-evicted.md) | A cache that was taken in a constructor got no evictions |
| [kept-entries-reach-disk-before-drops](kept-entries-reach-disk-before-drops.md) | Kept entries were used before the server had joined its pool |
| [key-excuses-real-error](key-excuses-real-error.md) | A key that resembles an error's message excused that error |
| [key-lookup-before-flush-rolls-write-back](key-lookup-before-flush-rolls-write-back.md) | A key that was worked out before JPA's flush rolled the write back |
| [key-reshapes-header](key-reshapes-header.md) | A key could override the fixed text of a header |
| [key-set-at-flush-is-foreseen-wrongly](key-set-at-flush-is-foreseen-wrongly.md) | A key that JPA set at the flush lost its eviction in a crash |
| [knocks-prolong-postgres-stall](knocks-prolong-postgres-stall.md) | The check for a failover prolonged a PostgreSQL stall |
| [known-L10](known-L10.md) | The replay's test no longer counted its pages |
| [known-R1](known-R1.md) | Two unnamed fleets served each other's values |
| [known-R10-use-counter](known-R10-use-counter.md) | The store's use counter could corrupt a value |
| [known-R12-feed-reply-fills-heap](known-R12-feed-reply-fills-heap.md) | One HTTP feed reply filled the heap |
| [known-R13-blocked-callbacks](known-R13-blocked-callbacks.md) | Callbacks waited for ever behind 256 that were blocked |
| [known-R18-hub-link-cut](known-R18-hub-link-cut.md) | A cut between the hub and a home made the home flap |
| [known-R19-second-fetch](known-R19-second-fetch.md) | A service that works on past its timeout gets a second fetch of the key |
| [known-R2-lagging-replica](known-R2-lagging-replica.md) | A stopped HTTP replica is served while the feed is silent |
| [known-R20](known-R20.md) | A server's policy goes back with an old disk |
| [known-R21-fresh-waits-twice](known-R21-fresh-waits-twice.md) | With no peer, a fresh read waits for two fetches |
| [known-R21-shared-connection](known-R21-shared-connection.md) | On a shared connection, a hit waits for a slow lookup before it |
| [known-R3-hidden-cache](known-R3-hidden-cache.md) | A cache that hides its hits and ignores the query is not seen |
| [known-R4-pinned-logs](known-R4-pinned-logs.md) | A second log behind a balancer that pins its clients is not seen |
| [known-R5-trusted-extension](known-R5-trusted-extension.md) | An extension's IMMUTABLE function was trusted |
| [known-R6-old-primary](known-R6-old-primary.md) | After a failover, an old primary that still ran was read |
| [known-R6-old-redis-primary](known-R6-old-redis-primary.md) | An old Redis primary was read after its name had moved |
| [known-R7-suspend](known-R7-suspend.md) | A suspend or a VM snapshot broke the 2 s |
| [known-R8-codec-changed-without-version](known-R8-codec-changed-without-version.md) | A loader that changed with no version mixed old and new values |
| [known-R9-slow-reader](known-R9-slow-reader.md) | A client that reads late can get a value that is over 2 s old |
| [known-S1-feed-omits-changes](known-S1-feed-omits-changes.md) | A feed that omits changes gives stale values |
| [known-S10-direct-link-cut](known-S10-direct-link-cut.md) | A silent cut of a direct link failed pages of a slow backend |
| [known-S11-slow-backend-cold-cell](known-S11-slow-backend-cold-cell.md) | A 280 ms backend's pages fail while a cell warms up |
| [known-S12](known-S12.md) | A growing delay started a fetch budget |
| [known-S12-gradual-delay](known-S12-gradual-delay.md) | A growing delay failed pages |
| [known-S13-large-values](known-S13-large-values.md) | Volleys of 15 MB values delayed and failed other backends' pages |
| [known-S14-tls-crowd](known-S14-tls-crowd.md) | A crowd of new TLS clients lost connections |
| [known-S15-deploy-loses-hot-keys](known-S15-deploy-loses-hot-keys.md) | A rolling deploy loses large hot keys |
| [known-S2-loader-reads-cache-elsewhere](known-S2-loader-reads-cache-elsewhere.md) | A loader that read the cache on another thread built a value that stayed stale |
| [known-S3-change-before-commit](known-S3-change-before-commit.md) | A change announced before an unseen commit overshot the bound |
| [known-S4-domain-check](known-S4-domain-check.md) | A domain's new CHECK left old values served |
| [known-S5-late-when-short-of-cores](known-S5-late-when-short-of-cores.md) | Pages end past their deadline when a core is shared |
| [known-S6-overloaded-cell](known-S6-overloaded-cell.md) | An overloaded cell answers late |
| [known-S7-embedded-overload](known-S7-embedded-overload.md) | An overloaded embedded server missed its deadlines by seconds |
| [known-S9-cold-server](known-S9-cold-server.md) | A cold server fails pages that a warm one serves |
| [lagged-service-loses-all-hits](lagged-service-loses-all-hits.md) | After one lagging answer, a backend had no hits while its relay was down |
| [lagged-value-held-past-bound](lagged-value-held-past-bound.md) | A hit from a service that had lagged could pass the bound while its page waited |
| [lagging-feed-is-never-caught](lagging-feed-is-never-caught.md) | A feed that always lagged was never caught omitting changes |
| [lagging-source-served](lagging-source-served.md) | A source that said it lagged was served anyway |
| [lane-is-taken-for-a-link](lane-is-taken-for-a-link.md) | A lane for drops is taken for an ordinary link, and closed |
| [large-annotated-value-never-hits](large-annotated-value-never-hits.md) | An annotated value of over 2 MB was never cached |
| [large-fleet-never-settles](large-fleet-never-settles.md) | A fleet of 500 servers or more never settled |
| [large-functions-time-out-pooled-fetches](large-functions-time-out-pooled-fetches.md) | Large functions timed out pooled lookups every 10 s |
| [large-grpc-replies-kill-server](large-grpc-replies-kill-server.md) | Three large gRPC replies filled the heap |
| [large-major-pages-are-refused](large-major-pages-are-refused.md) | Large checkouts were refused in a surge of small pages |
| [large-pages-crowd-out-small-ones](large-pages-crowd-out-small-ones.md) | A discount for large pages let them crowd out small ones |
| [large-records-kill-relays](large-records-kill-relays.md) | A burst of large records killed a relay, again at each restart |
| [large-replies-pass-memory-bound](large-replies-pass-memory-bound.md) | Clients that asked for large replies took the process past its bound |
| [large-values-fail-small-ones](large-values-fail-small-ones.md) | A backend's stalled large values failed its small ones |
| [large-values-with-groups-exhaust-heap](large-values-with-groups-exhaust-heap.md) | Values of just over 4 MB took twice the heap that they were charged |
| [last-insert-id-becomes-zero](last-insert-id-becomes-zero.md) | On a watched table, LAST_INSERT_ID(expr) gives the driver 0 |
| [last-report-is-lost](last-report-is-lost.md) | A server's last report was now and then lost |
| [last-server-standing-revives-drops](last-server-standing-revives-drops.md) | Servers with no disks forgot the peers that later took a drop |
| [last-unsent-write-is-missed](last-unsent-write-is-missed.md) | A writer that could not insert its evictions left stale values when it crashed |
| [late-copy-undoes-drop](late-copy-undoes-drop.md) | A stall undid a drop if the key's home held only a copy |
| [late-group-drop-is-handed-back](late-group-drop-is-handed-back.md) | A peer that heard a group's drop late handed its values back |
| [late-home-stops-before-repeat](late-home-stops-before-repeat.md) | A late home that restarted left its old values on another server |
| [late-jcache-loses-puts](late-jcache-loses-puts.md) | A write-through JCache that was made after the start lost its puts |
| [late-jcache-of-boots-manager-loses-puts](late-jcache-of-boots-manager-loses-puts.md) | A late JCache in Spring Boot's manager lost its puts |
| [late-join-ages-in-page](late-join-ages-in-page.md) | A value from a slow fetch could pass the bound before its page was answered |
| [late-join-arrives-stale](late-join-arrives-stale.md) | A reply that came within its deadline was 2.2 s stale |
| [late-newcomer-delays-its-zone](late-newcomer-delays-its-zone.md) | A late newcomer delayed the filling of its whole zone |
| [late-poll-ends-new-log](late-poll-ends-new-log.md) | A late reply from a service's old process failed every fetch for 15 s |
| [late-price-names-no-backend](late-price-names-no-backend.md) | A refused minor page did not always say which backend was busy |
| [late-probe-stalls-roll-call](late-probe-stalls-roll-call.md) | A roll call waited until the next drop |
| [late-record-revives-restored-value](late-record-revives-restored-value.md) | A Kafka record that arrives after a restore brings the undone value back |
| [late-relay-ends-new-log](late-relay-ends-new-log.md) | A relay that saw a deploy late failed the new process's answers |
| [late-reply-leaves-ask-awaited](late-reply-leaves-ask-awaited.md) | An ask whose first reply came late was awaited for good |
| [late-resolver-rolls-delete-back](late-resolver-rolls-delete-back.md) | Asking the app's resolver again lost its deletes |
| [lateness-freezes-when-pages-stop](lateness-freezes-when-pages-stop.md) | A loop counted as late for good once its pages had stopped |
| [later-rounds-were-refused-like-new-pages](later-rounds-were-refused-like-new-pages.md) | An overloaded sidecar refused a page's later rounds like new pages |
| [lazy-bean-refuses-puts](lazy-bean-refuses-puts.md) | A put was refused if the cache's only @Cacheable was on a lazy bean |
| [lazy-datasource-ends-hits](lazy-datasource-ends-hits.md) | A proxy around the pool kept every entry under 2 s |
| [lazy-proxy-replica-stays-stale](lazy-proxy-replica-stays-stale.md) | A value from a lazy proxy's replica stayed stale |
| [left-out-part-is-left-out-again](left-out-part-is-left-out-again.md) | A part that had been fetched was left out again |
| [left-out-twice-drops-fetch](left-out-twice-drops-fetch.md) | A lookup that was left out twice lost its fetch |
| [let-go-servers-confirm-drop](let-go-servers-confirm-drop.md) | Servers that had been let go confirmed a drop that then came undone |
| [library-tenant-manager-backs-off](library-tenant-manager-backs-off.md) | A library's manager for tenants backed off for tailblame's |
| [listening-controller-sends-no-map](listening-controller-sends-no-map.md) | Zones that restart with their controller meet late |
| [listing-deletes-puts](listing-deletes-puts.md) | Listing a native cache deleted the puts that existed nowhere else |
| [listing-keys-clears-every-instance](listing-keys-clears-every-instance.md) | Counting a native cache's keys cleared every instance |
| [loader-adds-age-to-cached-value](loader-adds-age-to-cached-value.md) | A loader that called a cached method passed the bound |
| [loader-bean-slows-bulk-evictions](loader-bean-slows-bulk-evictions.md) | With a CacheLoader, a transaction's evictions took quadratic time |
| [loader-cache-of-named-manager-stays-stale](loader-cache-of-named-manager-stays-stale.md) | A loading cache whose manager is named has no bound |
| [loader-queue-fails-all](loader-queue-fails-all.md) | A small excess of misses failed every load |
| [loader-reads-annotated-cache](loader-reads-annotated-cache.md) | A loader could read an annotated cache, and served stale values |
| [loading-cache-cast-rolls-write-back](loading-cache-cast-rolls-write-back.md) | With a CacheLoader, a cast of the cache failed the write |
| [local-hits-earn-no-spares](local-hits-earn-no-spares.md) | Keys that one zone read from its own copies got no spares |
| [locked-changelog-stops-deadlines](locked-changelog-stops-deadlines.md) | Holding a ChangeLog's monitor stopped every deadline |
| [locked-import-blocks-other-tables](locked-import-blocks-other-tables.md) | A load under LOCK TABLES blocks writes to the other watched tables |
| [locked-old-partition-fails-all-keys](locked-old-partition-fails-all-keys.md) | A lock on the oldest partition failed the keys of every other |
| [lone-server-resets-fleet-policy](lone-server-resets-fleet-policy.md) | A controller that first heard only a new server reset the fleet's split |
| [lone-server-stands-in-during-a-stall](lone-server-stands-in-during-a-stall.md) | A 3 s stall of Redis dropped a lone server's entries |
| [long-bound-backend-loses-its-space](long-bound-backend-loses-its-space.md) | A backend with no feed loses space once in each `max_staleness` |
| [long-deadline-budget-idles-backend](long-deadline-budget-idles-backend.md) | With a long deadline, a budget left the backend part idle |
| [long-deadline-loses-feed-hits](long-deadline-loses-feed-hits.md) | With a long deadline, a healthy PostgreSQL feed kept no entries |
| [long-deadline-stops-others-refresh](long-deadline-stops-others-refresh.md) | One backend's long deadline stopped the others' refreshes |
| [long-import-loses-late-repeats](long-import-loses-late-repeats.md) | A long import's last rows stayed stale for good |
| [longer-bound-leaks-into-outer-cache](longer-bound-leaks-into-outer-cache.md) | A cached method kept an old value that it had read on another thread |
| [longer-bound-outlives-known-change](longer-bound-outlives-known-change.md) | Under a longer bound, values outlived changes that the server knew of |
| [longer-bound-revives-drops](longer-bound-revives-drops.md) | Raising a bound brought dropped values back |
| [loosened-checks](loosened-checks.md) | Checks had been loosened after they failed |
| [lossy-home-fails-cell](lossy-home-fails-cell.md) | One server's lossy route to a backend failed the others' lookups |
| [lost-drops-undone-by-handover](lost-drops-undone-by-handover.md) | What a server hands out before it hears of lost drops stays |
| [lost-fetches-pass-the-cap](lost-fetches-pass-the-cap.md) | Lost fetches can take a backend past max_fetches |
| [lost-fetches-starve-other-keys](lost-fetches-starve-other-keys.md) | Keys that a gateway gives up on leave other keys no place |
| [lost-file-blocks-edits](lost-file-blocks-edits.md) | A refused certificate, or a lost secret file, held up every edit |
| [lost-kafka-record-stays-stale](lost-kafka-record-stays-stale.md) | A service that died before sending its record left the old value cached |
| [lost-relay-costs-a-hit](lost-relay-costs-a-hit.md) | An unchanged key can be fetched again as the only relay is lost |
| [lost-secret-file-passes-check](lost-secret-file-passes-check.md) | An edit that named a missing secret file passed its check |
| [lost-zone-sets-off-dials](lost-zone-sets-off-dials.md) | A lost zone set off a storm of dials |
| [low-ceiling-is-never-reached](low-ceiling-is-never-reached.md) | A very low `ceiling` was never reached |
| [low-priorities-refused-by-idle-server](low-priorities-refused-by-idle-server.md) | An idle server refused pages of a low priority |
| [lowered-lifetime-bars-keys](lowered-lifetime-bars-keys.md) | One old hung fetch kept later ones from ending |
| [manager-with-no-hooks-misses-repeat](manager-with-no-hooks-misses-repeat.md) | A change was not repeated at the commit of a manager that takes no hooks |
| [many-backends-flood-database-with-logins](many-backends-flood-database-with-logins.md) | Twenty backends' Kafka feeds made 68 logins a second |
| [many-bulk-loads-exit](many-bulk-loads-exit.md) | Bulk loads in many backends filled the heap |
| [many-groups-under-one-lock](many-groups-under-one-lock.md) | Millions of changed groups were applied under one lock |
| [many-kafka-feeds-fill-the-heap](many-kafka-feeds-fill-the-heap.md) | Many Kafka feeds could fill the heap |
| [many-tables-stop-kafka-feed](many-tables-stop-kafka-feed.md) | Checking thousands of tables for a restore loaded the database |
| [many-tenants-fail-writes](many-tenants-fail-writes.md) | A cache name for each tenant could use up a server's backends |
| [many-views-fail-pooled-fetches](many-views-fail-pooled-fetches.md) | A scan of many views failed every pooled fetch |
| [map-eviction-is-silently-lost](map-eviction-is-silently-lost.md) | Removing keys from a ConcurrentMapCache's map evicted nothing |
| [map-order-accuses-feed](map-order-accuses-feed.md) | The order of a map's members got an honest feed distrusted |
| [mariadb-import-blocks-all-writers](mariadb-import-blocks-all-writers.md) | A MariaDB import blocked every other writer |
| [mariadb-import-loses-rows](mariadb-import-loses-rows.md) | A MariaDB import reported rows that it did not store |
| [mariadb-locked-writes-fail](mariadb-locked-writes-fail.md) | On MariaDB, writes under LOCK TABLES failed |
| [mariadb-log-turns-off-and-feed-vouches](mariadb-log-turns-off-and-feed-vouches.md) | MariaDB stopped logging, and the feed went on vouching |
| [mariadb-names-key-before-its-commit](mariadb-names-key-before-its-commit.md) | MariaDB's feed named a key before its commit showed |
| [mariadb-owner-backup-and-restore-fail](mariadb-owner-backup-and-restore-fail.md) | After the set-up, a database's owner cannot load its own dump |
| [markers-stop-users-debezium](markers-stop-users-debezium.md) | A relay's markers stopped the user's own Debezium connector |
| [max-age-nonce-breaks-plain-service](max-age-nonce-breaks-plain-service.md) | A service that sent max-age was given the nonce, and answered wrongly |
| [mean-server-starves-backend](mean-server-starves-backend.md) | A smaller server was held to the mean server's need |
| [minor-batches-slow-other-pages](minor-batches-slow-other-pages.md) | A crawl's large batches slowed and failed other pages |
| [minor-pages-misjudged](minor-pages-misjudged.md) | Minor pages were refused at idle backends, and slowed other pages at busy ones |
| [minor-window-floods-and-splits](minor-window-floods-and-splits.md) | The window for minor pages split their batches, and let a sudden crawl flood a backend |
| [miss-fetches-what-has-just-arrived](miss-fetches-what-has-just-arrived.md) | A miss that had waited for a silent peer fetched a value that had just arrived |
| [missed-drops-void-the-fill](missed-drops-void-the-fill.md) | A server that had missed too many drops lost what it then pulled from its peers |
| [mistyped-failure-mark-is-ignored](mistyped-failure-mark-is-ignored.md) | A pasted condition was accepted, and never held |
| [mixed-fleet-repeats-old-drops](mixed-fleet-repeats-old-drops.md) | A restart repeats old drops on servers of 0.7.0 |
| [module-path-missing-netty](module-path-missing-netty.md) | An embedded server did not open on the module path |
| [more-space-after-a-fault](more-space-after-a-fault.md) | "More space helps" said yes after a fault, for a backend that evicted nothing |
| [more-space-at-no-fetches](more-space-at-no-fetches.md) | "More space helps" said yes where it could not |
| [more-space-false-yes](more-space-false-yes.md) | "More space helps" was shown for a backend whose keys all fit |
| [move-gives-old-reason](move-gives-old-reason.md) | A move gave a reason that no longer held |
| [move-parts-a-drop-from-its-read](move-parts-a-drop-from-its-read.md) | A move came between a drop and its read-back |
| [move-to-own-schema-deadlocks](move-to-own-schema-deadlocks.md) | Removing a change table deadlocked the app |
| [moved-name-goes-back](moved-name-goes-back.md) | A moved DNS name went back to its old address |
| [moved-node-dialled-at-old-address](moved-node-dialled-at-old-address.md) | A Redis Cluster node that moved was dialled at its old address |
| [moved-node-redis-never-reconnects](moved-node-redis-never-reconnects.md) | A node-redis client that had been moved never reconnected |
| [moved-server-revives-drops](moved-server-revives-drops.md) | A server with no peers that moved back to its old machine served dropped values |
| [myisam-table-writes-fail](myisam-table-writes-fail.md) | The set-up made every write to a MyISAM table fail |
| [mysql-change-table-grows-unread](mysql-change-table-grows-unread.md) | A MySQL change table grows while no reader runs |
| [mysql-client-strips-mariadb-guards](mysql-client-strips-mariadb-guards.md) | MySQL's client broke the set-up of MariaDB |
| [mysql-hides-replicas](mysql-hides-replicas.md) | MySQL hides a replica, and its filters, from an ordinary user |
| [mysql-rows-only-restore-fails](mysql-rows-only-restore-fails.md) | A dump of rows alone stops at a MySQL change table |
| [mysql-setup-aborts-transactions](mysql-setup-aborts-transactions.md) | MySQL's set-up aborts transactions that read a watched table and then write it |
| [mysql-tenant-database-stays-stale](mysql-tenant-database-stays-stale.md) | A tenant's MySQL database stayed stale |
| [named-manager-takes-evictions](named-manager-takes-evictions.md) | An eviction that named the app's old manager was lost |
| [named-value-returns-from-peer](named-value-returns-from-peer.md) | Peers handed out values that the feed had replaced long before |
| [namesake-search-loads-database](namesake-search-loads-database.md) | The search for namesakes took a core of the database |
| [naming-fleet-drops-kept-cache](naming-fleet-drops-kept-cache.md) | Naming a fleet emptied its kept caches |
| [naming-fleet-forgets-policy](naming-fleet-forgets-policy.md) | With no `--state`, naming a fleet forgets its servers' policies |
| [naming-splits-running-fleet](naming-splits-running-fleet.md) | A fleet that takes a name is split until every process has it |
| [narrow-window-bars-retries](narrow-window-bars-retries.md) | A narrow fetch window barred retries for minutes |
| [native-cache-cast-rolls-write-back](native-cache-cast-rolls-write-back.md) | An eviction by prefix through Caffeine's map rolled a write back |
| [native-cache-goes-stale](native-cache-goes-stale.md) | Values that were loaded through a native cache stayed stale |
| [native-map-cast-rolls-write-back](native-map-cast-rolls-write-back.md) | A cast of the native map rolled writes back |
| [ndjson-last-line-is-ignored](ndjson-last-line-is-ignored.md) | A batch's last line could not say that its lists were cut short |
| [negative-key-hides-unsigned-ids](negative-key-hides-unsigned-ids.md) | One negative key hid large unsigned ids |
| [nested-empty-scope-floods-feed](nested-empty-scope-floods-feed.md) | An empty scope inside a chunk of an empty scope had its writes repeated without end |
| [new-backend-never-cached](new-backend-never-cached.md) | A backend that is newer than a hard policy is not cached |
| [new-controller-confirms-drop-early](new-controller-confirms-drop-early.md) | A controller that had just started confirmed a drop for part of the fleet |
| [new-controller-ignores-unheard-servers](new-controller-ignores-unheard-servers.md) | A restarted controller takes the servers that it hears for the whole fleet |
| [new-controller-takes-slowdown-as-usual](new-controller-takes-slowdown-as-usual.md) | A new controller took a slowdown as usual within two minutes |
| [new-descriptors-keep-old-json](new-descriptors-keep-old-json.md) | A new descriptor set kept the JSON that the old one had printed |
| [new-mtime-blocks-edit](new-mtime-blocks-edit.md) | Setting the fleet file's time holds an edit back |
| [new-partition-stops-feed](new-partition-stops-feed.md) | Adding a partition stopped the feed for long |
| [new-redis-hears-no-knock](new-redis-hears-no-knock.md) | A new Redis did not hear the knock after its password changed |
| [new-relay-drops-others-slot](new-relay-drops-others-slot.md) | A relay that started during a restart dropped another relay's slot |
| [new-relay-ignores-draining-process](new-relay-ignores-draining-process.md) | A relay that started during a deploy ignored the old process's writes |
| [new-server-confirms-drop-alone](new-server-confirms-drop-alone.md) | A server that no peer would wait for confirmed a drop |
| [new-server-never-tells-returning-zone](new-server-never-tells-returning-zone.md) | A returning zone never heard a newer server's drops |
| [new-server-reports-false-feed-reset](new-server-reports-false-feed-reset.md) | A new server reported a reset for drops from before it started |
| [new-stand-ins-reset-feed](new-stand-ins-reset-feed.md) | Servers that joined while no relay ran reset a feed |
| [new-tenants-schema-stays-stale](new-tenants-schema-stays-stale.md) | A schema that is made while the app runs was not noticed |
| [new-type-and-variable-block-edit](new-type-and-variable-block-edit.md) | An edit was refused if a backend got a new type and a new variable |
| [new-variable-blocks-edits](new-variable-blocks-edits.md) | An edit that named a new variable blocked all later edits |
| [new-variable-hides-fatal-edit](new-variable-hides-fatal-edit.md) | A new variable hid a mistake beside it |
| [new-watch-misses-evictions](new-watch-misses-evictions.md) | An instance with a new watch missed other instances' evictions |
| [newcomer-ignores-drops](newcomer-ignores-drops.md) | A new server ignored old drops, though it had filled itself with their old values |
| [newcomer-refuses-pool-after-old-drops](newcomer-refuses-pool-after-old-drops.md) | A new server refused its peers' values because of old drops |
| [newcomer-tells-old-release-nothing](newcomer-tells-old-release-nothing.md) | A new server told a returning server of 0.7.0 nothing |
| [newest-first-fails-below-capacity](newest-first-fails-below-capacity.md) | A source at 85% of its capacity failed pages |
| [newest-first-fails-below-capacity-http](newest-first-fails-below-capacity-http.md) | An HTTP backend at 82% of its connections failed pages |
| [no-break-space-gets-wrong-advice](no-break-space-gets-wrong-advice.md) | A no-break space in the fleet file was refused with the wrong advice |
| [no-budget-after-restart](no-budget-after-restart.md) | An overload that was older than the controller got no fetch budget |
| [no-feed-server-reads-renewed](no-feed-server-reads-renewed.md) | A server with no feed served what a peer's feed had renewed |
| [not-found-outlasts-long-fault](not-found-outlasts-long-fault.md) | "Not found" outlasted a fault of over two minutes |
| [not-supported-job-floods-feed](not-supported-job-floods-feed.md) | A job with no transaction had its writes repeated until the feed reset |
| [not-supported-job-keeps-every-write](not-supported-job-keeps-every-write.md) | A job with no transaction replayed every write at its end |
| [notices-omit-the-server](notices-omit-the-server.md) | A server's own trouble was put down to backends, or not shown |
| [null-list-fails-whole-batch](null-list-fails-whole-batch.md) | One bad key failed its whole batch if the list was null |
| [old-bad-keys-shut-retries](old-bad-keys-shut-retries.md) | Keys that had failed long ago kept a home's refusals from being retried |
| [old-drops-void-newcomers-fill](old-drops-void-newcomers-fill.md) | Old drops void the fill of a new server that is read before it is ready |
| [old-flush-repeats-across-fleet](old-flush-repeats-across-fleet.md) | An old flush is repeated for the whole fleet when a server joins |
| [old-manager-takes-evictions](old-manager-takes-evictions.md) | Evictions through the app's old manager went nowhere |
| [old-map-tells-no-visitor](old-map-tells-no-visitor.md) | A zone with an old map told another zone's new servers nothing |
| [old-primary-returns-first-in-url](old-primary-returns-first-in-url.md) | An old primary that started again was read in place of its successor |
| [old-servers-flush-empties-other-backend](old-servers-flush-empties-other-backend.md) | An older server's flush emptied an unpooled backend |
| [old-survivor-revives-policy](old-survivor-revives-policy.md) | A server that outlived a restart of the rest brought its old policy back |
| [older-dump-fails-over-own-schema](older-dump-fails-over-own-schema.md) | An older dump failed over a later set-up of the change table |
| [older-kept-cache-undoes-drops](older-kept-cache-undoes-drops.md) | A server that returned to an older kept cache undid the drops that it had heard elsewhere |
| [one-401-discards-good-token](one-401-discards-good-token.md) | One 401 failed every lookup while the token server was down |
| [one-instance-pauses-backend](one-instance-pauses-backend.md) | One instance's Retry-After paused the whole backend |
| [one-late-fetch-ends-herd-coalescing](one-late-fetch-ends-herd-coalescing.md) | After a few nearly late fetches, every server fetched each slow key for itself |
| [one-omission-two-verdicts](one-omission-two-verdicts.md) | One omitted write gave two verdicts in a row |
| [one-pause-keeps-gate-strict](one-pause-keeps-gate-strict.md) | After one pause, a server refused much of every later burst |
| [one-spell-buys-no-headroom](one-spell-buys-no-headroom.md) | A backend that has been slow only once may get no lasting headroom |
| [one-success-frees-all-retries](one-success-frees-all-retries.md) | One success freed every queued retry |
| [one-token-for-each-client](one-token-for-each-client.md) | An OAuth server that keeps one token for each client fails lookups |
| [one-way-peer-stalls-handover](one-way-peer-stalls-handover.md) | One peer that took no entries stalled everyone's handover |
| [open-page-hits-old-values-after-suspend](open-page-hits-old-values-after-suspend.md) | A page that was open at a suspend hit old values |
| [open-transaction-fills-disk-through-slot](open-transaction-fills-disk-through-slot.md) | A forgotten transaction made a relay's slot keep the log without limit |
| [ordinary-user-app-cannot-restart](ordinary-user-app-cannot-restart.md) | A Spring app on MariaDB started once, and failed at its restart |
| [other-backends-drops-void-newcomers-pool](other-backends-drops-void-newcomers-pool.md) | One backend's drops made a new server refuse another backend's pool |
| [other-cell-haunts-status](other-cell-haunts-status.md) | With several cells, a server that stopped while no controller ran can be shown as unheard |
| [other-clients-set-local-changes-values](other-clients-set-local-changes-values.md) | Another pooler client's SET LOCAL turns a null into an empty string |
| [other-schemas-dump-is-missed](other-schemas-dump-is-missed.md) | A Kafka feed missed a dump that was loaded in another MySQL schema than its URL's |
| [other-schemas-table-restore-is-missed](other-schemas-table-restore-is-missed.md) | A Kafka feed missed the restore of a table in another schema than its URL's |
| [other-schemas-tables-load-database](other-schemas-tables-load-database.md) | Other schemas' tables made a Kafka feed load its database |
| [other-tables-partitions-stop-feed](other-tables-partitions-stop-feed.md) | Other tables' partitions stopped MySQL's feed |
| [others-tracking-stops-redis-feed](others-tracking-stops-redis-feed.md) | Another app's client-side caching stopped a Redis feed |
| [outage-at-start-ends-spot-checks](outage-at-start-ends-spot-checks.md) | An outage at the start turned spot checks off |
| [outage-leaves-a-price](outage-leaves-a-price.md) | An outage left a price on a backend that had room |
| [outage-spends-next-faults-retries](outage-spends-next-faults-retries.md) | An outage left no retries for the next fault |
| [outage-warning-is-learned-as-success](outage-warning-is-learned-as-success.md) | An outage's warning was learned as a success |
| [over-all-pages-fail](over-all-pages-fail.md) | `status` said that over 100% of pages fail |
| [overflowed-age-reads-as-current](overflowed-age-reads-as-current.md) | A mirror with no evidence said that it was current |
| [overlapping-restarts-undo-drop](overlapping-restarts-undo-drop.md) | Two restarts that overlapped undid a drop |
| [overlong-key-scans-table](overlong-key-scans-table.md) | One overlong key made a batch read the whole table |
| [oversized-json-fails-other-keys](oversized-json-fails-other-keys.md) | Printing one large gRPC reply failed the backend's other lookups |
| [own-backends-start-empty](own-backends-start-empty.md) | An embedded server never pulled the keys of the app's own backends |
| [own-cache-header-fails-all](own-cache-header-fails-all.md) | A service that reported its own cache failed every lookup |
| [own-commit-unheard-until-reply](own-commit-unheard-until-reply.md) | An instance served the old value while its own commit's reply was held up |
| [own-executor-is-never-shed](own-executor-is-never-shed.md) | Tomcat on the app's own executor never shed an overload |
| [own-fetch-gets-no-retry](own-fetch-gets-no-retry.md) | A lookup got no retry if its own server made the fetch |
| [own-pause-lets-peers-go](own-pause-lets-peers-go.md) | A server's own pause made it let its peers go |
| [own-transaction-stores-nothing](own-transaction-stores-nothing.md) | A cached method's own transaction turned its cache off |
| [owner-backup-fails](owner-backup-fails.md) | The owner's pg_dump failed after a superuser ran the set-up |
| [owner-cannot-add-partitions](owner-cannot-add-partitions.md) | A table's owner could add no partition after a superuser ran the set-up |
| [owner-cannot-restore-over-our-tables](owner-cannot-restore-over-our-tables.md) | The tables' owner could not restore a dump once an administrator had set up a change table |
| [owner-code-runs-as-superuser](owner-code-runs-as-superuser.md) | A table's owner could run code as the superuser who made its trigger |
| [owners-sql-stops-at-replica-grant](owners-sql-stops-at-replica-grant.md) | With replicas, the printed SQL stopped halfway for a database's owner |
| [padded-char-id-is-never-evicted](padded-char-id-is-never-evicted.md) | A padded id of a char column was never evicted |
| [padded-key-is-never-named](padded-key-is-never-named.md) | Under PAD_CHAR_TO_FULL_LENGTH, triggers named padded keys |
| [padded-key-outlives-write](padded-key-outlives-write.md) | A key that ends in a space outlived its row's write |
| [paired-redis-source-skips-user-mark](paired-redis-source-skips-user-mark.md) | A paired Redis source ignores another user's mark |
| [partitioned-join-planned-per-key](partitioned-join-planned-per-key.md) | A join on a partitioned table was planned for each key |
| [partitions-fill-lock-table](partitions-fill-lock-table.md) | Each fetch locked every partition |
| [passing-fault-discards-slot](passing-fault-discards-slot.md) | A passing fault discarded a lasting slot |
| [password-logged-in-value](password-logged-in-value.md) | A password reached the log as part of the value before it |
| [past-peak-defeats-trial-budget](past-peak-defeats-trial-budget.md) | A past peak keeps a fetch budget too large |
| [paused-dropper-voids-newcomer](paused-dropper-voids-newcomer.md) | A dropper that was paused while a new server joined voided its fill |
| [paused-feed-fills-redis](paused-feed-fills-redis.md) | A paused feed pushed Redis past its `maxmemory` |
| [paused-feed-still-fails-redis-writes](paused-feed-still-fails-redis-writes.md) | A paused server with several backends still made Redis refuse writes |
| [paused-gateway-delays-drops](paused-gateway-delays-drops.md) | A paused gateway held drops up past their 2 s |
| [paused-heads-make-drop-late](paused-heads-make-drop-late.md) | A drop was over 2 s late when the first servers of the tree froze |
| [paused-peer-repeats-all-drops](paused-peer-repeats-all-drops.md) | When a paused server woke, the cell fetched every dropped key again |
| [paused-server-reads-old-primary](paused-server-reads-old-primary.md) | After a pause, a server missed that a distant standby had been promoted |
| [paused-server-serves-dropped-key](paused-server-serves-dropped-key.md) | A server that woke from a pause served a dropped key |
| [paused-standby-haunts-alert](paused-standby-haunts-alert.md) | A standby that was away missed a server's clean stop |
| [peer-backlogs-pass-memory-allowance](peer-backlogs-pass-memory-allowance.md) | Peers' backlogs took a home past its allowance of memory |
| [peers-keep-marked-error](peers-keep-marked-error.md) | Peers kept a marked error for the whole of a longer bound |
| [peers-packed-values-stall-server](peers-packed-values-stall-server.md) | An oversized `MGET` stalled a sidecar when a peer held the compressed values |
| [pending-edit-blocks-token](pending-edit-blocks-token.md) | An edit that waited for a restart blocked a later token |
| [pg-converted-key-not-found](pg-converted-key-not-found.md) | A row read as "not found" in an EUC_JP database |
| [pg-database-swapped-back](pg-database-swapped-back.md) | Two databases shared an epoch |
| [pg-query-outlasts-lifetime](pg-query-outlasts-lifetime.md) | A query was still at work when its key was sent again |
| [pg-restore-behind-relay](pg-restore-behind-relay.md) | A restore of PostgreSQL kept its epoch |
| [pg-second-host-outlasts-restart](pg-second-host-outlasts-restart.md) | A short restart failed lookups for 10 s |
| [pg-snapshot-keeps-epoch](pg-snapshot-keeps-epoch.md) | A machine that went back to a snapshot kept its epoch |
| [pg-stuck-logins-outlast-fault](pg-stuck-logins-outlast-fault.md) | A short hang at PostgreSQL's balancer failed misses for 15 s |
| [plain-caches-had-three-gaps](plain-caches-had-three-gaps.md) | Three ways past the rule of plain caches |
| [plain-default-loses-puts](plain-default-loses-puts.md) | A cached method that read nothing was taken to have a source, and its puts were lost |
| [plan-overstates-most-served](plan-overstates-most-served.md) | `plan` said that a backend had borne a load that it cannot bear |
| [plugin-pooled-without-dataset](plugin-pooled-without-dataset.md) | A plugged-in source was pooled with no dataset |
| [pool-edit-needs-a-leader](pool-edit-needs-a-leader.md) | `pool: true` did nothing while no controller led |
| [pool-edit-revives-drops](pool-edit-revives-drops.md) | Turning pooling on brings back values that a server dropped |
| [pool-false-still-sends-app-values](pool-false-still-sends-app-values.md) | `pool: false` still sent an app's values to peers |
| [pooled-fallback-loses-answer](pooled-fallback-loses-answer.md) | With a long deadline, a pooled page timed out though its home had a fresh value in time |
| [pooled-loader-exception-has-no-cause](pooled-loader-exception-has-no-cause.md) | A pooled loader's exception had no cause |
| [pooler-clients-set-resets-change-table](pooler-clients-set-resets-change-table.md) | Another pooler client's SET stopped the change table's feed |
| [pooler-keeps-removed-default](pooler-keeps-removed-default.md) | A pooler's sessions kept two kinds of removed default |
| [pooler-sessions-killed-for-unused-setting](pooler-sessions-killed-for-unused-setting.md) | A setting in the server's own file had a pooler's sessions ended |
| [post-commit-eviction-is-rolled-back](post-commit-eviction-is-rolled-back.md) | An eviction from a post-commit listener was rolled back |
| [postgres-ddl-goes-unseen](postgres-ddl-goes-unseen.md) | A change table missed migrations of views, types and roles |
| [prepared-write-outlives-change-row](prepared-write-outlives-change-row.md) | A prepared write outlived its row in the change table |
| [priced-page-is-cut-in-two](priced-page-is-cut-in-two.md) | A page that lost its core was half fetched and half refused |
| [probes-kill-streams-app](probes-kill-streams-app.md) | A feed's probes stopped a Kafka Streams app |
| [probes-reach-other-consumers](probes-reach-other-consumers.md) | A new Kafka feed sent probes to consumers that did not expect them |
| [proof-deadlocks-migration](proof-deadlocks-migration.md) | The replication feed's proof made PostgreSQL abort a migration |
| [provisional-slow-reply](provisional-slow-reply.md) | A provisional value that was slow to arrive was renewed for good |
| [proxy-close-repeats-fetch](proxy-close-repeats-fetch.md) | A request was sent again after a proxy had passed it on and closed |
| [put-after-loaders-get-is-lost](put-after-loaders-get-is-lost.md) | A put after a get left a loader's old value |
| [put-after-miss-evicts-nothing](put-after-miss-evicts-nothing.md) | A put after a miss evicted nothing |
| [put-beside-cacheable-is-lost](put-beside-cacheable-is-lost.md) | A put beside a cached method was lost |
| [put-deletes-map-stores-rows](put-deletes-map-stores-rows.md) | A put deleted its row from a write-through cache |
| [put-if-absent-deletes-redis-entry](put-if-absent-deletes-redis-entry.md) | putIfAbsent deleted the entry that Redis had |
| [put-off-keys-keep-requests](put-off-keys-keep-requests.md) | Keys that `Retry-After` held back kept their whole requests alive |
| [put-only-cache-loses-puts](put-only-cache-loses-puts.md) | A cache that only @CachePut named lost its puts |
| [put-outlives-own-write](put-outlives-own-write.md) | A put outlived a write that its own request had made |
| [quick-answers-defeat-budget](quick-answers-defeat-budget.md) | Keys that skipped a backend's queue defeated its budget |
| [quick-connector-hides-its-restarts](quick-connector-hides-its-restarts.md) | A connector that started quickly hid its later restarts |
| [quick-not-founds-feed-wrong-backend](quick-not-founds-feed-wrong-backend.md) | After a flood of quick answers, a healthy backend looks overloaded and takes others' space |
| [quiet-redis-miss-waits-for-look](quiet-redis-miss-waits-for-look.md) | A miss on a quiet backend waited for a connection that it did not use |
| [quiet-second-jumps-limits](quiet-second-jumps-limits.md) | A round with no news applied a new limit at once |
| [ranked-view-large-page-fails](ranked-view-large-page-fails.md) | A ranking was still worked out for each key of a large batch |
| [ranked-view-worked-out-for-each-key](ranked-view-worked-out-for-each-key.md) | A view that ranks its whole table was worked out again for each key |
| [ranking-under-with-per-key](ranking-under-with-per-key.md) | A ranking under WITH or ORDER BY is worked out for each key |
| [readd-repeats-fetch](readd-repeats-fetch.md) | Removing a backend and adding it again repeated an outstanding fetch |
| [readded-backend-forgets-verdict](readded-backend-forgets-verdict.md) | A backend that was removed and added again forgot its verdict |
| [readded-backend-voids-next-restart](readded-backend-voids-next-restart.md) | A backend that had been removed and added again lost its entries at the next restart |
| [reading-owners-sql-stops-at-grant](reading-owners-sql-stops-at-grant.md) | The SQL for replicas still stopped for an owner who may read every schema |
| [ready-before-feedless-keys-return](ready-before-feedless-keys-return.md) | A restarted server was ready before it had its feedless backend's keys |
| [ready-fails-skips-response](ready-fails-skips-response.md) | While callbacks were blocked, a page's own future failed |
| [ready-future-shared](ready-future-shared.md) | A time limit on one page.ready() ended every later one |
| [reattached-counts-lost-entries](reattached-counts-lost-entries.md) | The manual said that `reattached` counts only unchanged entries |
| [recipe-probe-fails-with-tls](recipe-probe-fails-with-tls.md) | The Kubernetes recipe's probe never passed with TLS |
| [redis-bulk-load-drops-all](redis-bulk-load-drops-all.md) | A Redis bulk load of small writes dropped every unchanged entry |
| [redis-bulk-load-kills](redis-bulk-load-kills.md) | A Redis bulk load ran a server or relay out of heap |
| [redis-bulk-load-resets](redis-bulk-load-resets.md) | A Redis bulk load made healthy relays drop every entry |
| [redis-cache-manager-gets-not-found](redis-cache-manager-gets-not-found.md) | Spring's `RedisCacheManager` gets nil from the sidecar |
| [redis-clock-step](redis-clock-step.md) | A step of Redis's clock left expired values served |
| [redis-count-splits-a-round](redis-count-splits-a-round.md) | A count of the feeds could put a change in too early a round |
| [redis-error-shows-password](redis-error-shows-password.md) | A Redis with no `HELLO` showed its password to clients |
| [redis-expiry-own-loader](redis-expiry-own-loader.md) | A loader on a Redis feed served expired keys |
| [redis-hides-keys-from-feed](redis-hides-keys-from-feed.md) | Redis 8.10 hides keys from a feed whose user may not read them |
| [redis-hot-keys-backlog-drops-all](redis-hot-keys-backlog-drops-all.md) | A very large Redis backlog of the same keys drops every entry |
| [redis-invalidate-deletes-later-put](redis-invalidate-deletes-later-put.md) | invalidate() on Redis deleted a later put |
| [redis-keeps-value-after-get-and-put](redis-keeps-value-after-get-and-put.md) | A put after a get left the old value in the app's Redis cache |
| [redis-oversize-fails-others](redis-oversize-fails-others.md) | A Redis value over 16 MB did not fail alone |
| [redis-oversize-fetched-again](redis-oversize-fetched-again.md) | Several oversize Redis values in a batch were read over and over |
| [redis-password-rotation-empties-cache](redis-password-rotation-empties-cache.md) | Rotating a Redis password drops the entries |
| [redis-second-resetstat-hides-swapdb](redis-second-resetstat-hides-swapdb.md) | A second CONFIG RESETSTAT hid a SWAPDB |
| [redis-stall-drops-all](redis-stall-drops-all.md) | A Redis stall of over 2 s dropped every entry |
| [redis-tenants-mixed-beside-cache-bean](redis-tenants-mixed-beside-cache-bean.md) | Tenants' Redis prefixes were still missed |
| [redis-tls-no-client-certificate](redis-tls-no-client-certificate.md) | TLS to Redis showed no client certificate |
| [redis-user-ignored](redis-user-ignored.md) | A Redis user with no password was ignored |
| [redis-write-never-times-out](redis-write-never-times-out.md) | A blocked write to Redis took a fetch thread for good |
| [refetched-loader-values-expire](refetched-loader-values-expire.md) | A loader's background refetches were all wasted |
| [refill-limit-fails-idle-backend](refill-limit-fails-idle-backend.md) | With the relay down, a latency tail was taken for a queue |
| [reflection-loses-write-to-new-field](reflection-loses-write-to-new-field.md) | A feed renewed JSON that old reflected descriptors had printed |
| [refused-certificate-burns-cpu](refused-certificate-burns-cpu.md) | A refused certificate cost each process a fifth of a core |
| [refused-certificate-raises-no-alert](refused-certificate-raises-no-alert.md) | A refused certificate raised no alert |
| [refused-database-holds-every-page](refused-database-holds-every-page.md) | A database that refused connections held each page for 150 ms |
| [refused-feed-never-sweeps-slots](refused-feed-never-sweeps-slots.md) | A feed that was refused never dropped its old slot |
| [refused-home-fails-large-pages](refused-home-fails-large-pages.md) | One home's errors failed large pages on healthy servers |
| [refused-logins-hide-failover](refused-logins-hide-failover.md) | A new primary that refused logins hid the failover |
| [refused-multi-shifts-replies](refused-multi-shifts-replies.md) | A refused transaction gave go-redis other keys' values |
| [refused-packed-values-stall-server](refused-packed-values-stall-server.md) | An oversized `MGET` of compressed values held up other clients |
| [refused-query-floods-logins](refused-query-floods-logins.md) | A broken query cost a login for each batch |
| [refused-tls-client-held](refused-tls-client-held.md) | A TLS client past the limit was taken for a slow reader |
| [refused-write-empties-cache](refused-write-empties-cache.md) | A refused write cost a whole cache its hits |
| [rejected-id-fails-its-batch](rejected-id-fails-its-batch.md) | One id that a service rejected failed its whole batch |
| [relay-becomes-sync-standby](relay-becomes-sync-standby.md) | A relay became PostgreSQL's synchronous standby |
| [relay-down-reads-old-primary](relay-down-reads-old-primary.md) | With the relay down, servers read an old primary |
| [relay-follows-other-feed-url](relay-follows-other-feed-url.md) | A relay with another feed URL renewed a server's entries |
| [relay-never-asks-plugin-feed-what-it-disowns](relay-never-asks-plugin-feed-what-it-disowns.md) | A relay never asked a plugin's feed what it disowns |
| [relay-replay-revives-restored-values](relay-replay-revives-restored-values.md) | A restarted Kafka reader brought back values that a restore had undone |
| [relay-restart-during-connector-stop-drops-entries](relay-restart-during-connector-stop-drops-entries.md) | Restarting one relay while Debezium was stopped dropped every entry |
| [relay-swallows-reset](relay-swallows-reset.md) | A relay hid a feed's reset |
| [reloaded-datestyle-ignored](reloaded-datestyle-ignored.md) | A reloaded order of dates was ignored by open connections |
| [reloaded-setting-stays-stale](reloaded-setting-stays-stale.md) | A change table missed `ALTER SYSTEM` and a reload |
| [removed-backend-leaves-slot](removed-backend-leaves-slot.md) | Removing a database's last backend left its slots |
| [removed-backend-loses-drops](removed-backend-loses-drops.md) | A drop through a backend that had been removed was lost |
| [removed-backend-still-served](removed-backend-still-served.md) | A removed backend was still served through peers |
| [removed-default-kept-again](removed-default-kept-again.md) | A removed default was served again through a pooler |
| [removed-header-blocks-token-rotation](removed-header-blocks-token-rotation.md) | After a header was taken away, a token's edit in place was ignored |
| [renamed-edit-reopens-backend](renamed-edit-reopens-backend.md) | An edit by rename emptied a backend that had once been added in place |
| [renamed-twin-leaves-server-unasked](renamed-twin-leaves-server-unasked.md) | A controller never again asked a server whose namesake had gone |
| [renamed-view-stays-stale](renamed-view-stays-stale.md) | A view that was swapped in by RENAME stayed stale |
| [replaced-fetcher-ignores-lowered-cap](replaced-fetcher-ignores-lowered-cap.md) | A replaced backend's queue ignored a lowered max_fetches |
| [replaced-function-stays-cached](replaced-function-stays-cached.md) | Values stayed cached after their function was replaced |
| [replaced-view-key-fails-until-restart](replaced-view-key-fails-until-restart.md) | After a view is replaced by one whose key joins numbers, lookups fail until a restart |
| [replacement-ignores-missed-verdict](replacement-ignores-missed-verdict.md) | A new server kept and spread values from a peer that missed a verdict |
| [replay-of-drops-never-arrives](replay-of-drops-never-arrives.md) | A controller's repeat of its drops never arrived, or emptied a cache that had heard them |
| [replay-of-untidy-traces](replay-of-untidy-traces.md) | Replay of untidy traces |
| [replayed-rows-fire-no-trigger](replayed-rows-fire-no-trigger.md) | Rows that were replayed from a binary log stayed stale |
| [replica-undoes-missed-drops](replica-undoes-missed-drops.md) | A lagging replica gave dropped values to a server that had missed the drops |
| [replication-feed-keeps-old-primarys-values](replication-feed-keeps-old-primarys-values.md) | A service's replication feed renewed an old primary's values |
| [replication-feed-misses-services-settings](replication-feed-misses-services-settings.md) | A service's replication feed missed a change of its settings |
| [report-chart-omits-paused](report-chart-omits-paused.md) | A report's chart left out a paused server's pages |
| [report-hides-other-kinds-breach](report-hides-other-kinds-breach.md) | The dashboard and reports hid a breach by a second kind of page |
| [report-says-no-pool](report-says-no-pool.md) | A simulated report said that pooled servers did not pool |
| [report-tap-stops-pooling](report-tap-stops-pooling.md) | In `bench`, lost or late reports stopped all pooling |
| [report-view-empties-backend](report-view-empties-backend.md) | Refreshing a materialized view that a report joined to a watched table dropped every entry |
| [reseal-undoes-damage](reseal-undoes-damage.md) | The lab counted a healthy cache file as damaged |
| [reset-caches-misses-other-instances](reset-caches-misses-other-instances.md) | A reset missed the caches that its instance had not used |
| [reset-clients-leak-connection-slots](reset-clients-leak-connection-slots.md) | Clients that reset kept their connection slots |
| [reset-manager-loses-evictions](reset-manager-loses-evictions.md) | After resetCaches, evictions that named the old manager were lost |
| [resolver-tenants-share-cache](resolver-tenants-share-cache.md) | One tenant got another's cached values |
| [restart-admits-new-servers](restart-admits-new-servers.md) | A restart let two new servers confirm drops while their fleet was off |
| [restart-empties-older-peer](restart-empties-older-peer.md) | A clean restart empties a backend on a peer of 0.7.0 |
| [restart-fetches-key-twice](restart-fetches-key-twice.md) | A restarted server fetched keys that its backend was still at work on |
| [restart-forgets-broken-feed](restart-forgets-broken-feed.md) | A restart made a server believe a feed that it had caught |
| [restart-forgets-lost-server](restart-forgets-lost-server.md) | A restarted controller forgets a silent server |
| [restart-in-a-cut-fetches-twice](restart-in-a-cut-fetches-twice.md) | A server that restarted while two zones were cut fetched the far zone's keys itself |
| [restart-refetches-feedless-backend](restart-refetches-feedless-backend.md) | A restarted server fetched a small feedless backend's keys again |
| [restart-resets-debezium-feed](restart-resets-debezium-feed.md) | A connector's restart reset a Debezium feed |
| [restart-spreads-losers-policy](restart-spreads-losers-policy.md) | One disk gave the losing side's policy to a restarted cell |
| [restart-takes-policy-back](restart-takes-policy-back.md) | A restart took a server's policy back |
| [restart-throttles-idle-backend](restart-throttles-idle-backend.md) | A restarted server throttled a backend that had no queue |
| [restart-undoes-undurable-drop](restart-undoes-undurable-drop.md) | A restart undid a drop that a failed disk never got |
| [restarted-dropper-excuses-absent-server](restarted-dropper-excuses-absent-server.md) | A dropper that started while a server was away did not tell it of lost drops |
| [restarted-dropper-forgets-drops](restarted-dropper-forgets-drops.md) | A server that returned with its memory undid drops, if the dropping server had restarted meanwhile |
| [restarted-dropper-voids-newcomer](restarted-dropper-voids-newcomer.md) | A server that joined while a dropper was restarting gives up its entries |
| [restarted-server-misses-rollback](restarted-server-misses-rollback.md) | A server that was away for a deploy and its rollback kept stale entries |
| [restarted-server-takes-dropped-values](restarted-server-takes-dropped-values.md) | A drop that waited in a paused server's socket passed for a new one |
| [restarted-sidecar-serves-dropped-values](restarted-sidecar-serves-dropped-values.md) | A restarted sidecar served dropped values until it met a peer |
| [restarted-zone-tells-no-other-zone](restarted-zone-tells-no-other-zone.md) | A zone that restarted with no controller told no other zone of its drops |
| [restore-with-paused-relay-stale](restore-with-paused-relay-stale.md) | A paused relay kept its epoch through a restore |
| [restore-without-triggers-fails-over-heartbeat](restore-without-triggers-fails-over-heartbeat.md) | A restore that disables triggers failed over the heartbeat and the probe |
| [restored-backup-is-refused](restored-backup-is-refused.md) | A process that started after a failover refuses a backup from before it |
| [restored-cache-file-revives-drops](restored-cache-file-revives-drops.md) | A cache file that was restored from a copy was reattached |
| [restored-fleet-ready-on-old-policy](restored-fleet-ready-on-old-policy.md) | Servers that were restored together were ready on the old policy |
| [resumed-server-accuses-backends](resumed-server-accuses-backends.md) | A resumed server makes healthy backends look faulty |
| [retry-never-leaves-its-zone](retry-never-leaves-its-zone.md) | A retry never left its zone |
| [returning-controller-misdates](returning-controller-misdates.md) | A controller that came back told a false history |
| [returning-server-revives-policy](returning-server-revives-policy.md) | One server's old policy came into force on the whole fleet |
| [reused-etag-hides-write](reused-etag-hides-write.md) | With `etags: true`, a reused tag hides a write |
| [reused-node-leads-to-other-cluster](reused-node-leads-to-other-cluster.md) | A spare Redis node that joined another cluster took every lookup there |
| [reused-token-fails-lookups-at-expiry](reused-token-fails-lookups-at-expiry.md) | Lookups failed at each expiry of a token that its server gives again |
| [rewriting-replica-is-read](rewriting-replica-is-read.md) | A replica that rewrote another database's changes into the source's was read |
| [robinhood-loses-removed-share](robinhood-loses-removed-share.md) | Under `robinhood`, a removed backend's share was lost |
| [role-finds-another-table](role-finds-another-table.md) | A change table's feed asked for SQL that had already been run |
| [role-timeout-stops-slot-moving](role-timeout-stops-slot-moving.md) | The login's defaults kept a slot from moving |
| [roll-call-forgets-whom-it-heard](roll-call-forgets-whom-it-heard.md) | The roll call forgot the peers that it had heard |
| [rollback-fails-every-lookup](rollback-fails-every-lookup.md) | The rollback of an HTTP service failed every miss |
| [rollback-leaves-head-unlogged](rollback-leaves-head-unlogged.md) | After a rollback to 0.7.0, a crash of PostgreSQL stopped the feed for good |
| [rollback-leaves-trigger-that-empties-cache](rollback-leaves-trigger-that-empties-cache.md) | After a rollback, a leftover trigger emptied the cache |
| [rollback-resets-debezium-feed](rollback-resets-debezium-feed.md) | A write that was rolled back reset a Debezium feed |
| [rollback-waits-for-lost-server](rollback-waits-for-lost-server.md) | After a rollback, 0.9.0 waits for a server that was lost |
| [rolling-relay-restart-drops-entries](rolling-relay-restart-drops-entries.md) | Restarting relays one at a time dropped every Redis entry |
| [rotated-password-blocks-writes](rotated-password-blocks-writes.md) | After a password rotation, evicting writes hung and failed |
| [rotating-broker-name-stalls-feed](rotating-broker-name-stalls-feed.md) | A name that rotated among one cluster's brokers stalled Kafka feeds |
| [routed-database-fails-writes](routed-database-fails-writes.md) | Behind a routing DataSource, evicting writes to another database failed |
| [routed-redis-tenants-are-mixed](routed-redis-tenants-are-mixed.md) | Tenants whom Redis's connections or key converters kept apart shared values |
| [running-loader-loses-its-key](running-loader-loses-its-key.md) | A loader that ignored its interrupt got a second load of its key |
| [running-procedure-writes-go-unnamed](running-procedure-writes-go-unnamed.md) | A MariaDB procedure that ran through the set-up named no keys |
| [same-named-tablespace-hides-restore](same-named-tablespace-hides-restore.md) | A tablespace with its table's name hid a restore from a Kafka feed |
| [saved-drops-overflow-tmpfs](saved-drops-overflow-tmpfs.md) | Saved drops outgrew their room in the tmpfs, and a clean stop lost the whole cache |
| [saved-policy-outlives-controllers](saved-policy-outlives-controllers.md) | A saved policy ruled with no controllers listed |
| [scan-of-absent-keys-blinds-allocator](scan-of-absent-keys-blinds-allocator.md) | After a scan of millions of absent keys, a backend with few real keys loses all its space |
| [search-of-large-fleet-is-slow](search-of-large-fleet-is-slow.md) | A server of a large fleet took up to 4 s to find its one peer |
| [search-path-switch-stays-stale](search-path-switch-stays-stale.md) | A change table followed the old table after the search path changed |
| [second-fetch-in-one-audit](second-fetch-in-one-audit.md) | An audit saw eleven second fetches in one burst |
| [second-gtid-domain-stale-replica](second-gtid-domain-stale-replica.md) | The first write in a second GTID domain left a replica stale |
| [second-gtid-domain-stops-replication](second-gtid-domain-stops-replication.md) | A write in a second GTID domain stopped a parallel replica |
| [second-manager-merges-tenants](second-manager-merges-tenants.md) | Beside a fallback manager, the tenants' manager was not asked |
| [second-relay-not-dialled-in-upgrade](second-relay-not-dialled-in-upgrade.md) | With one relay, the upgrade's steps could silence every HTTP and PostgreSQL feed |
| [second-set-local-bars-pooled-fetches](second-set-local-bars-pooled-fetches.md) | Another client's second SET LOCAL failed pooled lookups |
| [second-start-joins-under-running-name](second-start-joins-under-running-name.md) | A second start joined under the running server's name |
| [seeds-do-not-join-cell](seeds-do-not-join-cell.md) | With seeds and no controller, other servers never found each other |
| [selected-verdict-stays](selected-verdict-stays.md) | A selected headline kept its old verdict |
| [separate-feed-misses-failover](separate-feed-misses-failover.md) | A Kafka feed renewed values from an old primary |
| [server-started-in-deploy-accuses-feed](server-started-in-deploy-accuses-feed.md) | A server that started during a deploy accused a sound feed |
| [servlet-async-page-closed](servlet-async-page-closed.md) | The starter closed the page of a request that called startAsync() |
| [session-keeps-uncommitted-entity](session-keeps-uncommitted-entity.md) | An entity that a request read uncommitted was cached later, and renewed |
| [setup-blocks-writes-during-backup](setup-blocks-writes-during-backup.md) | Running the set-up during a backup blocked writes until the backup ended |
| [setup-commits-failed-migration](setup-commits-failed-migration.md) | The printed SQL committed a migration that then failed |
| [setup-deadlocks-with-writers](setup-deadlocks-with-writers.md) | The set-up deadlocked with writers of two watched tables |
| [setup-fails-prepared-writes](setup-fails-prepared-writes.md) | Running MySQL's set-up again failed prepared writes |
| [setup-starves-under-steady-writers](setup-starves-under-steady-writers.md) | The set-up never got its locks while transactions of 0.3 s overlapped |
| [shed-pages-unseen](shed-pages-unseen.md) | An overloaded sidecar's failures and waits were unseen |
| [shedding-test-races-a-callback-thread](shedding-test-races-a-callback-thread.md) | A test of deadlines raced the thread that completes a lookup |
| [shell-default-taken-literally](shell-default-taken-literally.md) | `${NAME:-default}` was taken as plain text |
| [shop-words-fail-absent-keys](shop-words-fail-absent-keys.md) | "Tablet" in a list of absent keys failed their lookups |
| [short-batch-gives-not-found](short-batch-gives-not-found.md) | A batch that was cut short gave "not found" for keys that exist |
| [short-deploy-leaves-stale-values](short-deploy-leaves-stale-values.md) | A deploy of under a second leaves stale values |
| [short-stall-drops-all-entries](short-stall-drops-all-entries.md) | A 3 s stall inside a replication message dropped all entries |
| [shutdown-write-is-lost](shutdown-write-is-lost.md) | Writes failed while a Spring app stopped |
| [sick-zone-fails-the-others](sick-zone-fails-the-others.md) | One zone's trouble with a backend failed the other zones' lookups |
| [side-manager-shares-default-cache](side-manager-shares-default-cache.md) | A manager that only some annotations name shared the default cache's values |
| [sidecar-refuses-hits-for-good](sidecar-refuses-hits-for-good.md) | After two short pauses, a busy sidecar kept refusing its hits |
| [sidecar-refuses-hits-with-misses](sidecar-refuses-hits-with-misses.md) | An overloaded sidecar refused a page's hits with its misses |
| [sidecar-waits-for-dead-controller](sidecar-waits-for-dead-controller.md) | A sidecar waited for controllers that were down |
| [silent-feed-throttles-idle-backend](silent-feed-throttles-idle-backend.md) | Losing the relay failed pages at backends with no queue |
| [silent-first-host-fails-new-primary](silent-first-host-fails-new-primary.md) | With a silent first host, lookups on the new primary kept failing |
| [silent-relay-asked-twice](silent-relay-asked-twice.md) | A silent relay was asked twice before the third was asked at all |
| [silent-shard-fails-other-shards](silent-shard-fails-other-shards.md) | One frozen Redis Cluster primary failed the other primaries' lookups |
| [skewed-service-clocks-fail-lookups](skewed-service-clocks-fail-lookups.md) | Instances whose clocks differed were taken for a cache |
| [skipped-cache-file-revives-drops](skipped-cache-file-revives-drops.md) | A cache file that one run skipped brought dropped values back |
| [skipped-loader-writes-null](skipped-loader-writes-null.md) | The injected manager never calls a CacheLoader |
| [slot-left-on-demoted-primary](slot-left-on-demoted-primary.md) | A switchover left a slot on the old primary |
| [slot-move-drops-all-entries](slot-move-drops-all-entries.md) | Moving one slot of a Redis Cluster drops every entry |
| [slow-annotated-load-is-repeated](slow-annotated-load-is-repeated.md) | Every miss repeated a load that took over 0.5 s |
| [slow-answer-strands-peer-on-cut-link](slow-answer-strands-peer-on-cut-link.md) | One slow answer left a server on a link that was cut |
| [slow-backend-inside-deadline-fails](slow-backend-inside-deadline-fails.md) | Plain reads timed out though the backend always answered inside the deadline |
| [slow-backend-keeps-unread-keys](slow-backend-keeps-unread-keys.md) | A slow backend that had stopped missing kept the space of keys that nobody read |
| [slow-batch-times-absent-keys-out](slow-batch-times-absent-keys-out.md) | Absent keys time out at a batch service that takes over half the deadline |
| [slow-clock-condemns-pooled-sessions](slow-clock-condemns-pooled-sessions.md) | After a failover to a slower clock, every pooled session was ended |
| [slow-cluster-hides-move](slow-cluster-hides-move.md) | Slow logins at a new Redis Cluster hid the move to it |
| [slow-cluster-is-not-followed](slow-cluster-is-not-followed.md) | Servers stayed with an old Redis Cluster if logins at the new one were slow |
| [slow-commit-evicts-twice](slow-commit-evicts-twice.md) | A slow commit was followed by a second eviction |
| [slow-fetch-joined-late](slow-fetch-joined-late.md) | With a long deadline, a hot key's lookups timed out at a backend that answers in time |
| [slow-fetch-serves-dropped-value](slow-fetch-serves-dropped-value.md) | A slow fetch served a value that its server knew was dropped |
| [slow-loader-blocks-other-keys](slow-loader-blocks-other-keys.md) | A loader's slow key stalled other keys |
| [slow-login-loses-feed-hits](slow-login-loses-feed-hits.md) | Slow logins kept a feed from renewing entries under a long deadline |
| [slow-next-home-is-abandoned](slow-next-home-is-abandoned.md) | At a slow backend, a cut-off home's keys were fetched by every server |
| [slow-page-outlasts-failover](slow-page-outlasts-failover.md) | A slow page outlasted a failover |
| [slow-peers-pass-for-a-full-link](slow-peers-pass-for-a-full-link.md) | Slow or distant peers passed for a full link |
| [slow-route-fails-cell](slow-route-fails-cell.md) | One server's slow route to a backend failed the others' lookups |
| [slow-shard-throttles-good-keys](slow-shard-throttles-good-keys.md) | A slow shard got the healthy one throttled |
| [slow-tail-unshields-lossy-home](slow-tail-unshields-lossy-home.md) | At a backend with a slow tail, one server's lossy route still failed the others' lookups |
| [slower-after-outage-throttled](slower-after-outage-throttled.md) | A backend that came back slower was throttled |
| [slower-backend-shuts-minor-pages-out](slower-backend-shuts-minor-pages-out.md) | A backend that merely slows shuts minor pages out |
| [small-burst-in-one-partition-drops-entries](small-burst-in-one-partition-drops-entries.md) | A small burst in one partition dropped every entry |
| [smaller-cache-empties-disk](smaller-cache-empties-disk.md) | A slightly smaller cache emptied the disk |
| [spare-events-hide-uncaptured-table](spare-events-hide-uncaptured-table.md) | Spare events hid a table that had left Debezium's list |
| [spares-crowd-out-only-copies](spares-crowd-out-only-copies.md) | Spares pushed out keys' only copies |
| [spot-check-outruns-drop](spot-check-outruns-drop.md) | A spot check convicted a feed of a write whose drop was on its way |
| [spring-app-on-mysql-driver-stops](spring-app-on-mysql-driver-stops.md) | An app on MySQL's own driver could not start where TLS is required |
| [spring-bulk-append-not-repeated](spring-bulk-append-not-repeated.md) | A bulk append was never repeated |
| [spring-inner-transaction-takes-repeat](spring-inner-transaction-takes-repeat.md) | An inner Spring transaction took the repeat |
| [spring-start-holds-invalidations](spring-start-holds-invalidations.md) | A Spring app holds back what it invalidates as it starts |
| [spring-stop-drops-handover](spring-stop-drops-handover.md) | A Spring app's stop silenced its feeds before its handover |
| [spring-stop-loses-invalidations](spring-stop-loses-invalidations.md) | What a Spring bean invalidated as the app stopped reached no peer |
| [sql-mixes-two-dialects](sql-mixes-two-dialects.md) | `tailblame sql` printed several databases' SQL as one script |
| [sql-mixes-two-hosts](sql-mixes-two-hosts.md) | `sql` printed one script for databases on two hosts |
| [sql-skips-capitalised-type](sql-skips-capitalised-type.md) | `tailblame sql` skipped `type: MySQL` |
| [stage-of-hit-runs-other-tasks](stage-of-hit-runs-other-tasks.md) | A wait for a stage of a hit ran the app's other tasks |
| [stall-gets-host-blocked](stall-gets-host-blocked.md) | A stalled MySQL blocked the app's machine as it woke |
| [stalled-feed-is-accused](stalled-feed-is-accused.md) | A spot check accused a feed of the writes that a stall had held up |
| [stalled-fetches-hold-memory](stalled-fetches-hold-memory.md) | Stalled fetches held the memory that other backends' large values needed |
| [stalled-link-undoes-drop](stalled-link-undoes-drop.md) | A stall of one link undid a drop on a third server |
| [stalled-loaders-pass-fetch-cap](stalled-loaders-pass-fetch-cap.md) | A stalled database got many times `maxFetches` from an app's loaders |
| [stalled-small-replies-fill-heap](stalled-small-replies-fill-heap.md) | Small replies that stalled ran a server out of memory |
| [stalling-loop-keeps-its-queue](stalling-loop-keeps-its-queue.md) | A loop that kept stalling left pages to wait through two stalls |
| [stalling-path-is-used-between-stalls](stalling-path-is-used-between-stalls.md) | A path that kept stalling was used again between its stalls |
| [stand-in-breaks-native-cast](stand-in-breaks-native-cast.md) | A cast of a stand-in's native cache rolled a write back |
| [stand-in-copies-not-handed-back](stand-in-copies-not-handed-back.md) | A home that crashed was not given the keys that its stand-in held as copies |
| [stand-ins-feeds-wait-behind-values](stand-ins-feeds-wait-behind-values.md) | Stand-ins' feeds waited behind values |
| [stand-ins-flooded-a-backend](stand-ins-flooded-a-backend.md) | Stand-ins for late homes flooded a backend |
| [stand-ins-stop-redis-feed](stand-ins-stop-redis-feed.md) | Stand-ins knock the relays off a Redis that is short of room |
| [standby-names-no-other-zone](standby-names-no-other-zone.md) | A zone that reached only a standby heard no drops |
| [standby-replaces-leaders-learning](standby-replaces-leaders-learning.md) | A standby that heard one server could replace what the leader had learned |
| [standing-queue-gets-no-budget](standing-queue-gets-no-budget.md) | A queue that stopped short of the deadline got no budget |
| [start-deletes-other-fleets-live-cache](start-deletes-other-fleets-live-cache.md) | A start deleted the live cache of another fleet's server |
| [starting-server-keeps-old-source](starting-server-keeps-old-source.md) | A server that is starting misses a backend's move, and reads the old source for good |
| [starting-server-takes-dropped-value](starting-server-takes-dropped-value.md) | A server that starts as 0.7.0 hears another zone's drops late |
| [startup-write-loses-generated-key](startup-write-loses-generated-key.md) | A write at start-up evicts nothing under the app's own KeyGenerator |
| [startup-write-never-evicts](startup-write-never-evicts.md) | A write during start-up evicted nothing |
| [state-directory-never-remade](state-directory-never-remade.md) | A deleted state directory left a server on its old policy |
| [state-disk-stops-start](state-disk-stops-start.md) | A state directory that could not be made ended the server |
| [state-on-missing-disk](state-on-missing-disk.md) | A disk that missed a run with its state directory brought dropped values back |
| [state-symlink](state-symlink.md) | A state directory that is a link stopped a server on Java 17.0.11 |
| [status-beside-own-status-is-cached](status-beside-own-status-is-cached.md) | A gRPC item's error was ignored if it had a status of its own |
| [status-counts-refusals-as-savings](status-counts-refusals-as-savings.md) | `status` counted refused lookups as hits and savings |
| [status-gives-billions-of-percent](status-gives-billions-of-percent.md) | `status` put a healthy backend at billions of percent of its ceiling |
| [status-hides-nobackend](status-hides-nobackend.md) | `status` did not say which server lacked a backend |
| [status-hides-why-a-feed-is-refused](status-hides-why-a-feed-is-refused.md) | `status` did not say why a feed was refused |
| [status-keeps-dead-budget](status-keeps-dead-budget.md) | A lapsed fetch budget was shown for good |
| [status-misses-stuck-server](status-misses-stuck-server.md) | A server stuck on an old policy was shown as not behind |
| [status-omits-nobackend](status-omits-nobackend.md) | Pages that failed with NOBACKEND were counted as served |
| [status-omits-shed-pages](status-omits-shed-pages.md) | Status said "within the goal, 0 failing" while nearly every page failed |
| [status-omits-waits](status-omits-waits.md) | The fleet's p99 left out the time that a page waited to start |
| [steady-delay-gets-a-budget](steady-delay-gets-a-budget.md) | A steady delay past the deadline got a budget |
| [steady-drops-bypass-pool](steady-drops-bypass-pool.md) | Under a steady flow of drops, other keys skipped the pool |
| [stop-behind-haproxy-cuts-pages](stop-behind-haproxy-cuts-pages.md) | The manual's HAProxy lines cut pages at each stop |
| [stop-closes-unread-commands](stop-closes-unread-commands.md) | A clean stop closed connections whose commands were unread |
| [stop-drops-rounds](stop-drops-rounds.md) | SIGTERM left commands unanswered |
| [stop-in-another-cell-goes-unheard](stop-in-another-cell-goes-unheard.md) | A server that stopped cleanly in another cell was shown as unheard |
| [stop-passes-its-limit](stop-passes-its-limit.md) | A stop could take over 20 s |
| [stop-resets-queued-connections](stop-resets-queued-connections.md) | A clean stop reset connections that the kernel had queued |
| [stopped-server-haunts-status](stopped-server-haunts-status.md) | A server that stopped while no controller ran is shown as unheard |
| [stopped-server-misses-confirmed-drop](stopped-server-misses-confirmed-drop.md) | `drop` overlooked a stopped server that had no peers |
| [stopping-gateway-swallows-drops](stopping-gateway-swallows-drops.md) | A gateway that was stopping swallowed another zone's drops |
| [stops-log-rejected-tasks](stops-log-rejected-tasks.md) | Stops and warm-ups logged `RejectedExecutionException` |
| [straight-asks-hid-a-poor-hop](straight-asks-hid-a-poor-hop.md) | Asks that went straight hid a poor hop from the controller |
| [stranded-head-splits-tree](stranded-head-splits-tree.md) | A head that reached only its own cell made that cell's drops late |
| [stray-file-deletes-kept-cache](stray-file-deletes-kept-cache.md) | A stray entry made a server delete its own cache |
| [stream-poisons-cache](stream-poisons-cache.md) | An asynchronous request cached its session's old entity |
| [streams-move-together-and-drop-entries](streams-move-together-and-drop-entries.md) | A relay's feeds all took a spare sender at once |
| [stuck-look-keeps-old-primary](stuck-look-keeps-old-primary.md) | One hung login kept a relay on the old primary |
| [stuck-pool-refuses-plain-lookups](stuck-pool-refuses-plain-lookups.md) | A stuck pool refuses the join of a lookup that has a callback |
| [stuck-replica-is-served-while-feed-is-down](stuck-replica-is-served-while-feed-is-down.md) | A service's stopped replica was served while its primary's feed was down |
| [stuck-timer-admits-a-trickle](stuck-timer-admits-a-trickle.md) | An embedded cache whose timer was stuck let a trickle of misses wait |
| [subscribed-partition-not-refused](subscribed-partition-not-refused.md) | A partition of a subscribed table was served |
| [subscribers-change-table-grows](subscribers-change-table-grows.md) | A subscriber's copy of the change table grew for ever |
| [surge-of-wide-pages-fails-every-page](surge-of-wide-pages-fails-every-page.md) | A surge of large pages started no price, and every page timed out |
| [suspend-hides-failover](suspend-hides-failover.md) | A suspend hid a failover |
| [suspend-serves-old-fetch](suspend-serves-old-fetch.md) | A server that woke from a suspend served a fetch from before it |
| [suspended-server-ignores-drops](suspended-server-ignores-drops.md) | A server that had been suspended ignored the drops and verdicts that it missed |
| [suspended-write-not-evicted](suspended-write-not-evicted.md) | A write in a NOT_SUPPORTED scope could lose its eviction |
| [swapped-table-is-scanned](swapped-table-is-scanned.md) | After an online schema change, each MySQL fetch scanned the table |
| [sweep-misses-queued-values](sweep-misses-queued-values.md) | A sweep missed the values that waited behind a failed disk |
| [switchover-seal-breaks-replication](switchover-seal-breaks-replication.md) | After a switchover, the feed wrote to the demoted primary |
| [sync-callers-queue-singly](sync-callers-queue-singly.md) | Callers with sync = true loaded one after another |
| [tag-empties-password](tag-empties-password.md) | An unquoted password that starts with `!` was read as empty |
| [temporary-table-stops-kafka-feed](temporary-table-stops-kafka-feed.md) | Emptying a temporary table stops a Kafka feed over MySQL |
| [tenant-session-fails-writes](tenant-session-fails-writes.md) | An app that picked its tenant on the connection could not write |
| [tenants-drop-each-others-slots](tenants-drop-each-others-slots.md) | Backends that differed only in their user dropped each other's slots |
| [tenants-schema-is-not-watched](tenants-schema-is-not-watched.md) | A watch missed the schemas that the app chose for its tenants |
| [term-during-start](term-during-start.md) | SIGTERM during a start destroyed the kept cache |
| [third-relay-never-asked](third-relay-never-asked.md) | A server did not ask a third relay while two were silent |
| [timed-get-stalls-full-pool](timed-get-stalls-full-pool.md) | Waits with short limits stall a full pool whose stages are stuck |
| [timeline-omits-starts](timeline-omits-starts.md) | The dashboard's timeline omitted some servers' starts |
| [tls-close-hangs](tls-close-hangs.md) | Over TLS, closing a redis-py asyncio client hung |
| [tls-eviction-keeps-memory](tls-eviction-keeps-memory.md) | With TLS, clients held 3.4 GB against a limit of 256 MB |
| [tls-half-close-loses-replies](tls-half-close-loses-replies.md) | A TLS client that closed its own side got no reply |
| [tmpfs-no-room-for-trailer](tmpfs-no-room-for-trailer.md) | A tmpfs of just the capacity lost the cache at every stop |
| [torn-read-of-packed-entry](torn-read-of-packed-entry.md) | A read that raced a write of a compressed entry closed its connection |
| [touch-freezes-readouts](touch-freezes-readouts.md) | A touch on a chart froze every readout |
| [traced-jdbc-url-stops-app](traced-jdbc-url-stops-app.md) | A jdbc:otel: URL stopped the app |
| [trailing-space-outlives-write](trailing-space-outlives-write.md) | An id with a trailing space outlived its row's write |
| [trimmed-drops-miss-unmet-server](trimmed-drops-miss-unmet-server.md) | A server that ran alone was not told of drops that a stop had left out |
| [twice-removed-default-kept](twice-removed-default-kept.md) | A default that came and went between two fetches stays in a pooler |
| [two-backends-setup-blocks-writers](two-backends-setup-blocks-writers.md) | Two backends' set-up in one transaction blocked writers for 30 s |
| [two-empty-scopes-are-watched](two-empty-scopes-are-watched.md) | Two nested empty scopes of templates are taken for a transaction |
| [two-lanes-double-every-drop](two-lanes-double-every-drop.md) | Two servers used different lanes, and sent every drop twice |
| [two-renames-reopen-backend](two-renames-reopen-backend.md) | Two edits by rename were taken for a write in place |
| [two-servers-share-an-id](two-servers-share-an-id.md) | Two servers with one id missed drops |
| [typo-logs-password](typo-logs-password.md) | A missing space put a password in the log |
| [unanswered-rpc-call-is-not-found](unanswered-rpc-call-is-not-found.md) | A JSON-RPC call with no response was "not found" |
| [uncached-instance-drops-its-evictions](uncached-instance-drops-its-evictions.md) | An instance with caching off dropped its evictions |
| [unconvertible-key-fails-write](unconvertible-key-fails-write.md) | A key with no Unicode spelling failed its writes |
| [unconvertible-rows-time-out-good-keys](unconvertible-rows-time-out-good-keys.md) | Rows whose text has no spelling in UTF-8 time out good keys |
| [undecoded-table-renewed](undecoded-table-renewed.md) | A table whose writes are not decoded passed the proof |
| [underscore-host-refused](underscore-host-refused.md) | A backend whose host had an underscore was refused |
| [undialled-peer-hears-no-drops](undialled-peer-hears-no-drops.md) | A server that its peers could not dial heard none of their drops |
| [undiscovered-service-reads-as-not-found](undiscovered-service-reads-as-not-found.md) | A failure of service discovery read as "not found" |
| [undone-ddl-behind-lock-renewed](undone-ddl-behind-lock-renewed.md) | A fetch that waited for a migration's lock was renewed after the DDL was undone |
| [undone-ddl-during-relay-pause](undone-ddl-during-relay-pause.md) | DDL that was undone between two rounds left wrong values |
| [undone-policy-stays-cached](undone-policy-stays-cached.md) | Values read under a policy that was made and dropped unseen stayed cached |
| [unequal-bounds-undo-drop](unequal-bounds-undo-drop.md) | While bounds differed, a home handed out dropped values |
| [unfinished-headers-end-server](unfinished-headers-end-server.md) | Unfinished headers from a stranger ended a server |
| [unfinished-streams-hang-server](unfinished-streams-hang-server.md) | Unfinished HTTP/2 streams from a stranger hung a server |
| [unicode-breaks-split-streamed-lines](unicode-breaks-split-streamed-lines.md) | U+2028 in a value split a streamed line |
| [unknown-words-give-not-found](unknown-words-give-not-found.md) | A shard's failure in unknown words gave "not found" |
| [unlisted-replica-refills-drop](unlisted-replica-refills-drop.md) | A replica that had been taken off the list was still read |
| [unlogged-dump-is-missed](unlogged-dump-is-missed.md) | The binary log's feed missed the end of a dump |
| [unlogged-load-stays-stale](unlogged-load-stays-stale.md) | A dump's rows stayed stale where MySQL kept no digests |
| [unlogged-replication-is-missed](unlogged-replication-is-missed.md) | A switchover and back left the binary log's entries stale |
| [unlogged-write-stops-replicas](unlogged-write-stops-replicas.md) | A write with sql_log_bin off stopped every replica |
| [unmatched-opt-out-loses-puts](unmatched-opt-out-loses-puts.md) | A property that missed its cache was ignored |
| [unmet-peer-gets-no-deputies](unmet-peer-gets-no-deputies.md) | A server that started while cut off from a peer left its drops with no deputy |
| [unmounted-disk-revives-drops](unmounted-disk-revives-drops.md) | A disk that missed a run brought dropped values back |
| [unpooled-backend-slows-restart](unpooled-backend-slows-restart.md) | An unpooled backend made a clean restart wait for nothing |
| [unpooled-cell-looks-healthy](unpooled-cell-looks-healthy.md) | A cell whose servers could not reach each other looked healthy |
| [unpooled-drops-empty-peers](unpooled-drops-empty-peers.md) | An unpooled backend's drops emptied it on other servers |
| [unpooled-gateway-swallows-drops](unpooled-gateway-swallows-drops.md) | A gateway that was briefly unpooled swallowed drops |
| [unread-change-table-grows](unread-change-table-grows.md) | A PostgreSQL change table grew for as long as no reader ran |
| [unread-setting-fails-pooled-fetches](unread-setting-fails-pooled-fetches.md) | A setting that the query could not read failed every pooled lookup |
| [unread-table-lock-fails-pooled-fetches](unread-table-lock-fails-pooled-fetches.md) | A lock on a table that the query never read failed every pooled lookup |
| [unrelated-caffeine-bean-stops-app](unrelated-caffeine-bean-stops-app.md) | An unrelated Caffeine bean stopped the app |
| [unrelated-function-stops-debezium-feed](unrelated-function-stops-debezium-feed.md) | An unrelated function stopped Debezium's feed until each table was written |
| [unseen-namesake-stays-stale](unseen-namesake-stays-stale.md) | A table that the app read after SET ROLE was not seen as a namesake |
| [unseen-rollback-of-memory-log](unseen-rollback-of-memory-log.md) | A deploy that no running server saw left stale entries |
| [unseen-spring-transactions](unseen-spring-transactions.md) | Three kinds of Spring transaction missed their repeat |
| [unsent-eviction-stays-stale](unsent-eviction-stays-stale.md) | An eviction that cannot be inserted leaves other instances stale |
| [unusable-certificate-passes-check](unusable-certificate-passes-check.md) | A relay was ready with a certificate that nobody accepted |
| [unused-address-drops-all-entries](unused-address-drops-all-entries.md) | A name's unused address ended the feed, and dropped all entries |
| [unwatched-table-cannot-be-attached](unwatched-table-cannot-be-attached.md) | A disabled trigger kept a table from being attached |
| [unwatched-table-keeps-trigger](unwatched-table-keeps-trigger.md) | A table that left watch kept its trigger, which later failed its writes |
| [up-html-writes-nothing](up-html-writes-nothing.md) | `up --html` wrote nothing |
| [up-overwrites-fleet-file](up-overwrites-fleet-file.md) | `up --directory` overwrote the operator's own fleet file |
| [upgrade-calls-kept-cache-damaged](upgrade-calls-kept-cache-damaged.md) | An upgraded server calls its kept cache damaged |
| [upgrade-keeps-passing-faults](upgrade-keeps-passing-faults.md) | An upgraded fleet kept what the older release had cached wrongly |
| [upgrade-loses-drops](upgrade-loses-drops.md) | Drops did not cross an upgrade that changed a dataset |
| [upgrade-loses-http-feed](upgrade-loses-http-feed.md) | In an upgrade from 0.5.0, a relay and a server of different releases refuse each other's HTTP feeds |
| [upgrade-stops-replica-reads](upgrade-stops-replica-reads.md) | The upgrade's steps left out the right that MySQL replicas now need |
| [upgraded-server-sticks-to-old-relay](upgraded-server-sticks-to-old-relay.md) | An upgraded server stayed with a relay that could renew nothing for it |
| [url-option-loses-statement-timeout](url-option-loses-statement-timeout.md) | A driver's option turned off the fetch's timeout |
| [url-variable-hides-typo](url-variable-hides-typo.md) | A new variable in a URL hid a mistake in the same source |
| [useless-kept-cache-skips-fill](useless-kept-cache-skips-fill.md) | A server whose kept entries were void served before it had its keys |
| [verdicts-go-from-all-to-all](verdicts-go-from-all-to-all.md) | Every server repeated a verdict to every peer |
| [verified-mysql-dials-old-address](verified-mysql-dials-old-address.md) | With verify-full, an embedded cache dialled a MySQL name's old address |
| [view-of-joined-numbers-fails-lookups](view-of-joined-numbers-fails-lookups.md) | A MySQL view whose key joins numbers failed every lookup |
| [view-replaced-during-backup-stays-stale](view-replaced-during-backup-stays-stale.md) | A view that was replaced during a backup stayed stale |
| [view-user-stops-kafka-feed](view-user-stops-kafka-feed.md) | A MySQL user that could read only a view stopped its Kafka feed |
| [virtual-key-column-names-nothing](virtual-key-column-names-nothing.md) | A virtual key column named no key |
| [virtual-threads-deadlock](virtual-threads-deadlock.md) | On Java 21, lookups from virtual threads deadlocked the app |
| [waiter-sits-through-useless-load](waiter-sits-through-useless-load.md) | A miss waited out a slow load that it could not use |
| [waiting-log-reset-is-missed](waiting-log-reset-is-missed.md) | A reset of MySQL's log that had to wait hid the next write |
| [waiting-misses-fill-heap](waiting-misses-fill-heap.md) | Slow readers filled the heap with misses that no limit counted |
| [warning-of-no-disk-stays](warning-of-no-disk-stays.md) | The warning of no disk outlived the edit that mended it |
| [watch-ignores-pools-schema](watch-ignores-pools-schema.md) | A watch put its trigger on another schema's table |
| [watched-jcache-never-hits](watched-jcache-never-hits.md) | With watch, each @CacheResult read missed and wrote an eviction |
| [watched-uuid-never-evicted](watched-uuid-never-evicted.md) | A watched binary UUID never evicted |
| [watcher-dies](watcher-dies.md) | One edit while the jars were away ended all later edits |
| [web-page-drops-and-lists-keys](web-page-drops-and-lists-keys.md) | A web site could list and drop keys through a controller's port |
| [wildcard-error-keeps-partial-items](wildcard-error-keeps-partial-items.md) | A GraphQL error for every item failed none of them |
| [wildcard-is-prefetched](wildcard-is-prefetched.md) | A group's wildcard was prefetched as a key |
| [witness-overrules-error](witness-overrules-error.md) | A witness on a healthy shard overruled a reply's error |
| [witness-times-lookups-out](witness-times-lookups-out.md) | Waiting for a witness timed lookups out |
| [woken-peer-revives-dropped-group](woken-peer-revives-dropped-group.md) | A peer that woke revived a dropped group |
| [woken-peer-undoes-verdict](woken-peer-undoes-verdict.md) | A server that had caught a feed took old values from a peer that woke |
| [woken-server-gives-up-on-peers](woken-server-gives-up-on-peers.md) | A woken server that was slow to reach a peer served a dropped value |
| [woken-server-outruns-its-feed](woken-server-outruns-its-feed.md) | A woken server takes up a longer bound before its feed is back |
| [woken-server-serves-dropped-keys](woken-server-serves-dropped-keys.md) | A server that woke renewed dropped entries before its links were back |
| [woken-zone-undoes-verdict](woken-zone-undoes-verdict.md) | A returning zone handed old values to a server that had caught the feed |
| [word-in-a-key-fails-absent-keys](word-in-a-key-fails-absent-keys.md) | A word in a key failed a batch's absent keys |
| [word-in-a-write-drops-entries](word-in-a-write-drops-entries.md) | A word in any write's text emptied a MySQL backend |
| [word-now-stops-feed](word-now-stops-feed.md) | The label 'Buy now' got a query refused for reading the clock |
| [wrapped-log-forgets-drops](wrapped-log-forgets-drops.md) | A log that had wrapped forgot its drops |
| [wrapped-manager-floods-feed](wrapped-manager-floods-feed.md) | Behind a wrapped transaction manager, every committed write was repeated again and again |
| [wrapper-of-boots-manager-is-dropped](wrapper-of-boots-manager-is-dropped.md) | A wrapper that picks Spring Boot's manager is dropped, and tenants share values |
| [wrapper-over-native-cache-stale-by-hand](wrapper-over-native-cache-stale-by-hand.md) | The app's own calls through a CaffeineCache subclass have no bound |
| [wrapper-over-native-cache-stays-stale](wrapper-over-native-cache-stays-stale.md) | A wrapper that subclassed CaffeineCache had no bound |
| [write-to-a-copy-stops-feed](write-to-a-copy-stops-feed.md) | A write to a copy of a MariaDB database stopped the original's feed |
| [writer-without-insert-leaves-stale-values](writer-without-insert-leaves-stale-values.md) | A writer that could not insert its evictions left others stale |
| [writes-replicated-from-mysql-stay-stale](writes-replicated-from-mysql-stay-stale.md) | Writes that MariaDB replicated from MySQL stayed stale |
| [written-slow-key-fails-for-12s](written-slow-key-fails-for-12s.md) | After one write, a slow key's lookups failed for 12 s |
| [zero-dates-give-wrong-values](zero-dates-give-wrong-values.md) | A time with a zero day or month was given as another time |
| [zerofill-id-is-never-evicted](zerofill-id-is-never-evicted.md) | A watched ZEROFILL id was never evicted |
| [zgc-option-breaks-status](zgc-option-breaks-status.md) | The manual's option for ZGC stopped `status` from starting |
| [zone-crash-loses-drops](zone-crash-loses-drops.md) | A zone's crash lost drops that had been acknowledged |
| [zones-do-not-meet-without-controller](zones-do-not-meet-without-controller.md) | With no controller, healthy zones never linked, and so missed each other's drops |
| [zstd-holds-off-collections](zstd-holds-off-collections.md) | Unpacking gave false OutOfMemoryErrors on Java 17 |
