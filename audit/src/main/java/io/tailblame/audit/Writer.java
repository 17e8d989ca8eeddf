package io.tailblame.audit;

import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Write;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;

/** Makes and records all of a backend's writes. Any thread may call it. */
public final class Writer {
  /**
   * Something that may take the data back, such as a restore. It returns the values that are left.
   */
  public interface Rewind {
    Map<Key, byte[]> run(List<Key> written) throws Exception;
  }

  /** Its lock is held throughout each write of its group. */
  private static final class Versions {
    volatile int current;
    int highest;
  }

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
    Versions versions = versions(key);
    rewinding.readLock().lock();
    try {
      synchronized (versions) {
        int version = ++versions.highest;
        versions.current = version;
        double sent = History.now();
        origin.insist(key, version);
        record(key, version, sent, History.now());
        return version;
      }
    } finally {
      rewinding.readLock().unlock();
    }
  }

  /** Holds all writes back meanwhile. Each value that went back counts as written again. */
  public void rewind(Rewind rewind) throws Exception {
    Threads.holding(
        rewinding.writeLock(),
        () -> {
          List<Key> written = List.copyOf(byGroup.keySet());
          double from = History.now();
          Map<Key, byte[]> left =
              rewind.run(written.stream().flatMap(key -> key.group().stream()).toList());
          double to = History.now();
          for (Key key : written) {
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
              record(key, version, from, to);
            }
          }
        });
  }

  private static int lastAbsent(Key key, int upTo) {
    return IntStream.rangeClosed(0, upTo).filter(key::isAbsent).max().orElse(Answer.WRONG);
  }

  private void record(Key key, int version, double sent, double acknowledged) {
    key.group().forEach(each -> history.writes.add(new Write(each, version, sent, acknowledged)));
  }

  private Versions versions(Key key) {
    return byGroup.computeIfAbsent(key.group().get(0), unused -> new Versions());
  }
}
