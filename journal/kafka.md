# How can a Kafka topic prove that an entry is fresh?

**Problem.** Most backends announce their writes in Kafka, and a consumer that a user wrote as a feed left 3.7% of reads stale. It vouched for the instant at which it reached the end of the topic.
But writes wait in outboxes, connectors and open transactions, and a leader that is cut off goes on giving its old end. Where an option below has no figure, it was reasoned about and not built.

## Evidence

| option | verdict |
| --- | --- |
| The end offsets | Stale, as above. |
| Times that publishers write | Needs another machine's clock. |
| A probe in a transaction that is then aborted | Hides it only from `read_committed` consumers, which is not the default, and a paused relay's open transaction would hold them all up. |
| A probe that is matched by its acknowledged offset | Cannot pass through an outbox, and offsets are used again after a loss. |
| **A probe that holds the reader's name and clock** | Chosen. Nothing is kept of probes on their way, so they can overlap, be lost and outlive a connection. |

The cost is that other consumers meet probes. A probe is a tombstone, which compaction removes and most deserializers pass on as null.

## Positions

A partition that loses records uses their offsets again, so a server could go on from another relay's lost history. Making the leader's epoch the log's epoch would reset every cache at every broker's restart.
So the feed's offset is the leader's epoch above Kafka's offset, which repeats only [after a restore](bugs/kafka-restore-reuses-positions.md). That needs a record to take the epoch from, and probes see to that.

Debezium's own partitions get no probes. Its feed is one log instead, with the offsets of the transaction topic. Its keys had to be held back by transaction anyway, until reads see them.

## What can be lost unseen

Three losses leave no trace in what a reader reads next. Each is ruled out only while probes are flowing, so after a longer silence the feed assumes the worst.

| loss | sign | believed harmless within |
| --- | --- | --- |
| An unclean election loses records that nobody had read | A new leader's epoch | 30 s of evidence. Clean failovers left the evidence at most 9.5 s old. |
| Compaction removes a record | A gap in the offsets | The topic's own lag, and at least 2 s |
| Debezium's slot is made again | A gap in the probes' numbers, if any was written | 30 s of the last probe written |

The first version lacked the last rule's limit. With Kafka down no probe is written, which is just when a slot fills up and is dropped. That was found by reading, not by a run.
A loss that falls wholly inside one of these times, while every reader is paused, is still missed.

Debezium repeats transactions after a restart. Its ends carry an LSN, but its source shows that a restart can give an old transaction's end a new LSN. So repeats are told by the transaction's id and count, from a table of the latest million.

The feed cannot see the connector's list of tables. Its first message for a missing topic said "create it", which would have hidden a table that was left out. It now waits for each topic's first record.
[Later edits and skipped operations](bugs/debezium-settings-hide-writes.md) are found by other means.

## What is taken on trust

Each row gives two histories with the same records, catalog and answers, so that only a fetch of the key tells them apart.

| assumption | with no write | with a missed write |
| --- | --- | --- |
| The topic is written as `proof` says | The service is idle. | It acknowledged a write whose record is still in its buffer. |
| `watch` lists every table, here or for a separate change table | A table outside `watch` changed, and the service does not read it. | The same, but it does. Nothing records which tables went into an answer. |
| The service leaves an old primary within 2 s | It read the new primary. | It read the old primary, which gave the same kind of answer. |

## Checks

Two seeded simulations run the shipping readers. Each of eight rules was taken out in turn, and a simulation failed each time: visibility, whole transactions, counting distinct events, waiting for open transactions at the start,
the election rule, the compaction rule, the slowest outbox, and the leader's epoch in the offset.

## Measured

`KafkaTrial`, with 3,000 lookups and 50 writes a second on 100,000 warm keys, and 12 partitions unless shown. PostgreSQL, the brokers, the pipeline, two relays, the server and the clients all shared three cores, and so did other jobs.
The load is that of the whole machine, of 32 cores. One run each. No read was wrong or stale in any of these, and none failed. The stalest was 1.49 s.

| proof | other changes a second | load | reads | hits | evidence: median, oldest |
| --- | --- | --- | --- | --- | --- |
| outbox, 30 s | 0 | 58 | 90,040 | 99.2% | 0.29, 0.48 s |
| service | 200,142 | 60 | 180,030 | 98.4% | 0.29, 2.1 s |
| outbox | 200,143 | 203 | 180,030 | 93.7% | 0.35, 5.2 s |
| outbox, 256 partitions | 199,639 | 114 | 180,110 | 67.0% | 1.67, 13.9 s |
| service, 256 partitions | 6,498, as the trial's producer ran out of buffers | 154 | 120,040 | 99.2% | 0.38, 0.75 s |
| service | 462,210, of 2 million asked for | 201 | 120,050 | 49.6% | 11.4, 31.4 s |
| debezium | 2,001 | 161 | 180,040 | 99.1% | 0.34, 1.1 s |
| outbox | 200,132 | 90 | 180,030 | 95.3% | 0.35, 4.2 s |
| service, 256 partitions | 200,087 | 106 | 180,040 | 82.6% | 0.79, 10.0 s |
| service, with faults | 0 | 57 | 669,550 | 90.6% | 0.28, 9.5 s |
| outbox, with faults | 0 | 99 | 744,430 | 83.5% | 0.36, 25.5 s |
| debezium, with faults | 0 | 117 | 754,070 | 74.2% | 0.43, 30.7 s |

The other changes go straight to Kafka, except with Debezium. The faults pause and kill the writer, the publisher or connector, and each relay, and pause both relays. Then they pause, kill and cut off a broker, each for long enough to fail over.
No fault reset the server's feed. In Debezium's run the transactions' and probes' topics had one replica, which may be why it stalled for as long as the broker was away. PostgreSQL was not struck under load.

At 200,000 changes a second on 256 partitions, a relay took 51% of a core, and its reading thread 29%. So one feed's limit should be near 700,000. The machine could not produce 2 million.
In the run that tried, the relays' heaps held at most 459 MB after a collection, and 236 MB after a mixed one. `RecordFloodTest` puts a gigabyte of records through a heap of 256 MB, with no broker.
Whether the lost hits at 256 partitions come from the busy machine or from the feed is not known. No run had its cores to itself.
