package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.ChangeSet;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.kafka.DebeziumFormat.Beat;
import io.tailblame.sources.kafka.DebeziumFormat.RowEvent;
import io.tailblame.sources.kafka.DebeziumFormat.TransactionEnd;
import io.tailblame.sources.kafka.PendingTransactions.Ended;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.PostgresReloads;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link DebeziumPipeline} as one log, whose offsets are {@link ProbePlaces} in the
 * transaction topic.
 *
 * <p>It takes transactions in the order of their commits. Each must be whole, since partitions
 * overtake each other. Each must also be visible, since PostgreSQL gives Debezium a commit that is
 * still waiting for a standby, and a key that was named then would be fetched with its old value.
 * So a probe that is taken is evidence for every write before it.
 *
 * <p>Probes are numbered by the database. A gap in the numbers shows that the connector has skipped
 * some of the log, as it does when its slot is lost.
 */
final class DebeziumReader implements TopicReader {
  private static final long LOG_BYTES = 64 << 20;

  /** This may be a new primary, and a source leaves the old primary within this time. */
  private static final long SETTLING_NANOS = ChangeTable.SETTLING.toNanos();

  /** Probes that arrive this soon show that the connector is up to date. */
  private static final long PROMPT_NANOS = SECONDS.toNanos(2);

  /** Once so many prompt probes wait behind a transaction, its missing events are not coming. */
  private static final int MAX_PROBES_HELD_UP = 300;

  /**
   * Only a missing probe shows a skip, so a longer time with no probe written cannot be vouched
   * for.
   */
  private static final long MAX_UNPROBED_NANOS = SECONDS.toNanos(30);

  /** A connector that has sent none of our probes for this long is taken to be down. */
  private static final long DOWN_NANOS = SECONDS.toNanos(30);

  /** The first and the latest looks at the database, which have the same history. */
  private record Views(
      DatabaseView first, long firstNanos, DatabaseView latest, long latestNanos) {}

  final ConnectorWatch connector;
  private final DebeziumPipeline pipeline;
  private final List<TopicFacts> topics;
  private final String identity;
  private final String reason;
  private final Clock clock;
  private final Probes probes;
  private final DebeziumFormat format;
  private final ChangeLog log;
  private final PendingTransactions pending = new PendingTransactions();
  private final ProbePlaces places = new ProbePlaces();
  private volatile @Nullable Views views;
  private ChangeSet unpublished = new ChangeSet();

  /** Whether it has reached the transactions whose events all come after this reading began. */
  private boolean counting;

  private volatile long heardNanos;
  private long lastBeat = -1;
  private int probesHeldUp;
  private long firstBackNanos = Long.MAX_VALUE;
  private long lastBackNanos = Probes.NEVER;
  private long provenNanos = Probes.NEVER;

  DebeziumReader(DebeziumPipeline pipeline, List<TopicFacts> topics, String reason, Clock clock) {
    this.pipeline = pipeline;
    this.topics = topics;
    this.reason = reason;
    this.clock = clock;
    heardNanos = clock.nanos();
    connector =
        new ConnectorWatch(
            pipeline.slot(),
            pipeline.capturesPublication() ? Set.of() : pipeline.watched().keySet());
    identity =
        topics.stream().map(topic -> topic.id() + "/" + topic.partitionCount()).toList()
            + " "
            + pipeline.watched();
    probes = new Probes(pipeline.probeTable().writer.name, clock);
    format = new DebeziumFormat(pipeline.watched());
    log = ChangeLog.mirror(clock, LOG_BYTES);
    log.screenReaders(places::matches);
  }

  String name() {
    return probes.reader();
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    return log.changesSince(since);
  }

  @Override
  public boolean disowns(Position position) {
    return log.disowns(position);
  }

  @Override
  public Prober newProber(KafkaClients clients)
      throws ExecutionException, InterruptedException, Refusal {
    for (TopicFacts topic : topics) {
      String table = pipeline.tableOf(topic.name());
      if (pipeline.watched().containsKey(table) && !topic.hasHadRecords(clients.admin())) {
        throw new Refusal(
            "nothing shows that the connector captures %s, since its topic has never had a record. Check table.include.list, and write a row to that table"
                .formatted(table));
      }
    }
    return new TableProber(pipeline.probeTable(), this);
  }

  @Override
  public boolean canReplay() {
    return false;
  }

  /** Takes a prober's look at the database. No probe is evidence until a look has followed it. */
  synchronized void see(DatabaseView view) throws LostChanges {
    long nowNanos = clock.nanos();
    Views before =
        Objects.requireNonNullElseGet(views, () -> new Views(view, nowNanos, view, nowNanos));
    if (nowNanos - before.latestNanos() > MAX_UNPROBED_NANOS
        || before.latestNanos() < clock.wokeNanos()) {
      throw new LostChanges(
          "it wrote no probe for 30 s, so it cannot tell whether the connector skipped changes meanwhile");
    }
    if (!before.first().history().equals(view.history())) {
      throw new LostChanges(
          "PostgreSQL has restarted or failed over, or a watched table or a publication was altered or truncated");
    }
    if (view.mayHaveLostSlotSince(
        before.latest(), nowNanos - before.latestNanos() > PROMPT_NANOS)) {
      throw new LostChanges(
          "the connector may have skipped some changes, since a replication slot may have been made again");
    }
    views = new Views(before.first(), before.firstNanos(), view, nowNanos);
  }

  @Override
  public void take(ConsumerRecord<byte[], byte[]> record) throws LostChanges {
    if (record.value() == null) {
      return; // A tombstone only repeats the deletion before it, and is not counted.
    }
    try {
      if (record.topic().equals(pipeline.transactionTopic())) {
        TransactionEnd end = format.readTransaction(record.value());
        if (end != null) {
          pending.add(end, Bookmark.after(record));
        }
      } else {
        takeRow(format.readRow(pipeline.tableOf(record.topic()), record.key(), record.value()));
      }
    } catch (LostChanges e) {
      throw e.at(record);
    }
  }

  private void takeRow(RowEvent event) throws LostChanges {
    connector.takeEvent(event);
    pending.add(event, clock.nanos(), unpublished);
    long sentNanos = sentNanos(event.beat());
    if (sentNanos != Probes.NEVER) {
      heardNanos = clock.nanos();
    }
    if (clock.nanos() - sentNanos < PROMPT_NANOS) {
      probesHeldUp++;
    }
  }

  /**
   * The slot of a connector that is down keeps every probe in PostgreSQL's log. Those that it has
   * already will show whether it skips anything as it comes back.
   */
  boolean wantsProbes() {
    return clock.nanos() - heardNanos < DOWN_NANOS;
  }

  private long sentNanos(@Nullable Beat beat) {
    return beat == null ? Probes.NEVER : probes.sentNanos(beat.reader(), beat.nanos());
  }

  @Override
  public long settle() throws LostChanges {
    Views seen = views;
    for (Ended next;
        seen != null && (next = pending.next()) != null && isReady(next.end(), seen); ) {
      Beat beat = pending.take(unpublished);
      if (beat != null && counting) {
        takeBeat(beat, next, seen);
      } else if (unpublished.size() >= Changes.MAX_KEYS) {
        publish(next.place());
      }
    }
    if (probesHeldUp > MAX_PROBES_HELD_UP || unpublished.weight() > LOG_BYTES) {
      throw new LostChanges(whyStalled());
    }
    return provenNanos;
  }

  private boolean isReady(TransactionEnd end, Views seen) {
    counting |= end.xid() - seen.first().probeXid() >= 0;
    return seen.latest().hasEnded(end.xid()) && (!counting || pending.isWhole(end));
  }

  private void takeBeat(Beat beat, Ended ended, Views seen) throws LostChanges {
    Bookmark place = ended.place();
    if (lastBeat >= 0 && beat.number() > lastBeat + 1) {
      throw new LostChanges(
          "the connector has skipped some changes, as when its replication slot is made again");
    }
    if (beat.number() > lastBeat) {
      lastBeat = beat.number();
      places.add(place.offset(), Key.of(beat.reader() + " " + beat.number()).hash());
    }
    long sentNanos = sentNanos(beat);
    if (sentNanos <= provenNanos) {
      return;
    }
    connector.takeProbe(sentNanos, ended.end().counts().getOrDefault(ProbeTable.NAME, 0));
    probesHeldUp = 0;
    pending.takeStraysBefore(sentNanos, unpublished);
    publish(place);
    lastBackNanos = clock.nanos();
    firstBackNanos = Math.min(firstBackNanos, lastBackNanos);
    long epoch = Key.of(identity + seen.first().history() + seen.latest().surroundings()).hash();
    Position head = log.head();
    if (head == null
        ? connector.capturesAll() && canStart(seen) && isPastBacklog(sentNanos)
        : head.epoch() != epoch) {
      log.restartAt(
          new Position(epoch, places.placeOf(place.offset())),
          head == null
              ? reason
              : PostgresReloads.REASON + ", or a function or partition has changed");
    }
    if (log.head() != null) {
      provenNanos = sentNanos;
      log.confirm(sentNanos);
    }
  }

  /** A transaction that ended in the topic before this reading began may not be visible yet. */
  private boolean canStart(Views seen) {
    return seen.latest().hasEndedAllBefore(seen.first().probeXid())
        && clock.nanos() - seen.firstNanos() >= SETTLING_NANOS;
  }

  /**
   * A log that started in a backlog would reset servers while the relays that could renew them are
   * still catching up. A probe that is late although it was sent after the first came back shows a
   * connector that is always slow.
   */
  private boolean isPastBacklog(long sentNanos) {
    return clock.nanos() - sentNanos < PROMPT_NANOS / 2
        || sentNanos > firstBackNanos + PROMPT_NANOS;
  }

  private void publish(Bookmark place) {
    if (log.head() != null) {
      log.append(places.placeOf(place.offset()), unpublished);
    }
    unpublished = new ChangeSet();
    pending.notePublished();
  }

  @Override
  public String whyStalled() {
    Views seen = views;
    Ended next = pending.next();
    if (seen == null) {
      return "PostgreSQL has not taken a probe yet";
    }
    if (!seen.latest().hasEndedAllBefore(seen.first().probeXid())) {
      return "it waits for the end of the write transactions that were open as it started";
    }
    Set<String> unproven = connector.unprovenTables();
    if (!unproven.isEmpty() && clock.nanos() - lastBackNanos < PROMPT_NANOS) {
      return "nothing shows that the running connector captures %s. Write a row there, and check table.include.list. For a table that is seldom written, see the feed's captures_publication"
          .formatted(String.join(" and ", unproven));
    }
    if (next == null) {
      return "no probe is coming back. Check that the connector is running, has provide.transaction.metadata=true, and captures "
          + ProbeTable.NAME;
    }
    return seen.latest().hasEnded(next.end().xid())
        ? "some events of a transaction have not come. Check that the topics' partitions have leaders, and that the connector drops no event and sends none to another topic"
        : "reads do not see a transaction that Debezium has sent. Check PostgreSQL and its synchronous standbys";
  }

  @Override
  public void close() {
    pending.close();
    places.close();
  }
}
