package io.tailblame.audit;

import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Write;
import io.tailblame.audit.Threads.Task;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;

/** Makes and records all of a backend's writes. Any thread may call it. */
public final class Writer {
  /** Gives the values that the backend itself holds. */
  public interface Contents {
    Map<Key, byte[]> read(List<Key> keys) throws Exception;
  }

  /** Its lock is held throughout each write of its group. */
  private static final class Versions {
    volatile int current;
    int highest;
    double lastSent;
    double lastAcknowledged;
  }

  private static final int RACE_PERIOD_MS = 10;

  public final Backend backend;

  private final Origin origin;
  private final History history;
  private final Map<Key, Versions> byGroup = new ConcurrentHashMap<>();
  private final ReadWriteLock rewinding = new ReentrantReadWriteLock(true);

  public Writer(Backend backend, Origin origin, History history) {
    this.backend = backend;
    this.origin = origin;
    this.history = history;
  }

  /** The version that was written last, or is being written. */
  public int version(Key key) {
    return versions(key).current;
  }

  /** Changes every key of that key's group. Returns the new version, once it is acknowledged. */
  public int write(Key key) {
    return write(key, () -> {});
  }

  /** The write counts as acknowledged only once {@code announce} has returned too. */
  public int write(Key key, Runnable announce) {
    rewinding.readLock().lock();
    try {
      return writeAtOnce(key, announce);
    } finally {
      rewinding.readLock().unlock();
    }
  }

  private int writeAtOnce(Key key, Runnable announce) {
    Versions versions = versions(key);
    synchronized (versions) {
      int version = ++versions.highest;
      versions.current = version;
      double sent = History.now();
      origin.insist(key, version);
      announce.run();
      record(key, version, sent, History.now());
      return version;
    }
  }

  /**
   * Runs a fault that may take the data back. Each value that went back counts as written again.
   *
   * <p>A later write would hide what a key went back to. So the writes that race the fault go to
   * keys that nothing else writes, once each, and all other writes wait.
   */
  public void rewind(Task fault, List<Key> racing, Contents contents) throws Exception {
    Threads.holding(
        rewinding.writeLock(),
        () -> {
          var over = new AtomicBoolean();
          Thread racer = Threads.start(() -> race(racing, over));
          double from = History.now();
          fault.run();
          double to = History.now();
          over.set(true);
          racer.join();
          List<Key> written = List.copyOf(byGroup.keySet());
          Map<Key, byte[]> left =
              contents.read(written.stream().flatMap(key -> key.group().stream()).toList());
          written.forEach(key -> recordWhatIsLeft(key, left, from, to));
        });
  }

  private void race(List<Key> keys, AtomicBoolean over) {
    for (Key key : keys) {
      if (version(key) == 0) {
        writeAtOnce(key, () -> {});
        if (over.get()) {
          return;
        }
        Threads.sleep(RACE_PERIOD_MS);
      }
    }
  }

  private void recordWhatIsLeft(Key key, Map<Key, byte[]> left, double from, double to) {
    Versions versions = versions(key);
    int version =
        key.group().stream()
            .filter(each -> left.get(each) != null)
            .findAny()
            .map(each -> each.versionOf(Objects.requireNonNull(left.get(each))))
            .orElseGet(() -> lastAbsent(key, versions.current));
    if (version < 0) {
      throw new IllegalStateException("the backend itself holds no version of " + key);
    }
    if (version != versions.current) {
      versions.current = version;
      record(
          key, version, Math.max(from, versions.lastSent), Math.max(to, versions.lastAcknowledged));
    }
  }

  private static int lastAbsent(Key key, int upTo) {
    return IntStream.rangeClosed(0, upTo).filter(key::isAbsent).max().orElse(Answer.WRONG);
  }

  private void record(Key key, int version, double sent, double acknowledged) {
    versions(key).lastSent = sent;
    versions(key).lastAcknowledged = acknowledged;
    key.group().forEach(each -> history.writes.add(new Write(each, version, sent, acknowledged)));
  }

  private Versions versions(Key key) {
    return byGroup.computeIfAbsent(key.group().get(0), unused -> new Versions());
  }
}
