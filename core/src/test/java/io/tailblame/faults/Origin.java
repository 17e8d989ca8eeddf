package io.tailblame.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Dating;
import io.tailblame.source.NamedLogs;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/** A backend's data of record. A key starts at {@code v0}, and each write adds one. */
final class Origin {
  static final String NOT_FOUND = "not found";

  private static final long LOG_BYTES = 1 << 20;
  private static final int SHARDS = 3;
  private static final String PADDING =
      new Random(1).ints(50_000, 100, 1000).mapToObj(number -> " sku=" + number).collect(joining());

  /** The epochs of readers' own logs lie this far apart from one restart to the next. */
  private static final long EPOCHS_A_RUN = 1000;

  private record Write(long acknowledgedNanos, String content) {}

  final String name;
  private final Time time;
  private final Map<String, List<Write>> writes = new HashMap<>();
  private final Map<String, ChangeLog> ownLogs = new HashMap<>();

  /** Whether its values have versions, and its changes carry them. */
  boolean carriesValues;

  /** How much text, which packs to about a third, follows the content in a key's values. */
  ToIntFunction<String> paddingBytes = key -> 0;

  /** How long its one worker takes over a fetch, in order of arrival; or 0 for no queue. */
  long serviceNanos;

  private long busyUntilNanos;
  private final List<ChangeLog> shards = new ArrayList<>();
  private long epoch;
  private ChangeLog log;

  Origin(String name, Time time) {
    this.name = name;
    this.time = time;
    restart();
  }

  /** Runs a task once a fetch that arrives now has been served. */
  void serve(Runnable task) {
    if (serviceNanos == 0) {
      task.run();
    } else {
      busyUntilNanos = Math.max(busyUntilNanos, time.now()) + serviceNanos;
      time.after(busyUntilNanos - time.now(), task);
    }
  }

  ChangeLog log() {
    return log;
  }

  /** Returns a new reader of its changes, which are split by key among several logs. */
  ChangeFeed shardedLog() {
    return new NamedLogs(() -> Map.of("x", shards.get(0), "y", shards.get(1), "z", shards.get(2)));
  }

  /** Returns a log in an epoch that is this reader's alone, as each connection to Redis has. */
  ChangeLog ownLog(String reader) {
    long ownEpoch = epoch * EPOCHS_A_RUN + ownLogs.size();
    return ownLogs.computeIfAbsent(reader, unused -> ChangeLog.origin(ownEpoch, LOG_BYTES));
  }

  /** Returns whether both epochs are of readers' own logs, with no restart between them. */
  static boolean sameHistory(long epoch, long otherEpoch) {
    return epoch >= EPOCHS_A_RUN && epoch / EPOCHS_A_RUN == otherEpoch / EPOCHS_A_RUN;
  }

  /** Keeps the data, but forgets the changes and takes a new epoch. */
  void restart() {
    log = ChangeLog.origin(++epoch, LOG_BYTES);
    ownLogs.clear();
    shards.clear();
    for (int shard = 0; shard < SHARDS; shard++) {
      shards.add(ChangeLog.origin(epoch, LOG_BYTES));
    }
  }

  void write(String key) {
    put(key, "v" + history(key).size());
  }

  /** Writes as a hand at the database does, with no word to the feed. */
  void writeUnannounced(String key) {
    history(key).add(new Write(time.now(), "v" + history(key).size()));
  }

  void delete(String key) {
    put(key, NOT_FOUND);
  }

  /**
   * Returns a source that reads a lagging replica if that is recent enough, or else the primary.
   */
  Source replica(LongSupplier lagNanos) {
    return batch -> {
      long behindNanos = lagNanos.getAsLong() <= batch.maxAgeNanos() ? lagNanos.getAsLong() : 0;
      for (int index = 0; index < batch.keys().size(); index++) {
        String key = batch.keys().get(index).toString();
        List<Write> replayed =
            history(key).stream()
                .filter(it -> it.acknowledgedNanos <= time.now() - behindNanos)
                .toList();
        batch.answer(index, value(key, replayed), Dating.behind(behindNanos, null));
      }
    };
  }

  Value value(String key) {
    return value(key, history(key));
  }

  private Value value(String key, List<Write> history) {
    String content = history.get(history.size() - 1).content();
    return content.equals(NOT_FOUND)
        ? Value.NOT_FOUND
        : Value.wrap((label(key) + content + padding(key)).getBytes(UTF_8))
            .withVersion(carriesValues ? history.size() : Value.NO_VERSION);
  }

  /** Returns a value's version, or null if it belongs to another key or backend. */
  String contentOf(String key, Value value) {
    String text = new String(value.bytes(), UTF_8);
    if (!value.found()) {
      return NOT_FOUND;
    }
    String padding = padding(key);
    return text.startsWith(label(key)) && text.endsWith(padding)
        ? text.substring(label(key).length(), text.length() - padding.length())
        : null;
  }

  private String padding(String key) {
    return PADDING.substring(0, paddingBytes.applyAsInt(key));
  }

  /** Returns whether a key has held this content at any time after {@code nanos}. */
  boolean heldAfter(String key, String content, long nanos) {
    List<Write> history = history(key);
    for (int i = history.size() - 1; i >= 0; i--) {
      if (history.get(i).content().equals(content)) {
        return true;
      }
      if (history.get(i).acknowledgedNanos() <= nanos) {
        break;
      }
    }
    return false;
  }

  private void put(String key, String content) {
    history(key).add(new Write(time.now(), content));
    announce(key, value(key));
  }

  /** Names a key or a wildcard in every log, with no write. */
  void announce(String change) {
    announce(change, Value.NOT_FOUND);
  }

  /** Does the same with a value, which is carried if it has a version. */
  void announce(String change, Value value) {
    Key key = Key.of(change);
    log.appendCommitted(key, value);
    shards.get(Math.floorMod(key.hash(), SHARDS)).appendCommitted(key, value);
    ownLogs.values().forEach(own -> own.appendCommitted(key, value));
  }

  private List<Write> history(String key) {
    return writes.computeIfAbsent(
        key, unused -> new ArrayList<>(List.of(new Write(Long.MIN_VALUE, "v0"))));
  }

  private String label(String key) {
    return name + "/" + key + "=";
  }
}
