package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.audit.History.Write;
import java.util.stream.IntStream;

/** The one writer of a backend, which goes straight to it. Any thread may call it. */
final class Writer {
  final Backend backend;

  private final Fleet fleet;
  private final History history;
  private final Client redis;
  private final int[] versions;

  /** Puts version 0 of every key in place. */
  Writer(Backend backend, Fleet fleet, History history) {
    this.backend = backend;
    this.fleet = fleet;
    this.history = history;
    redis = fleet.redisClient();
    versions = new int[backend.keys + 1];
    if (!backend.isHttp()) {
      IntStream.rangeClosed(1, backend.keys).forEach(rank -> store(new Key(backend, rank), 0));
    }
  }

  synchronized int version(Key key) {
    return versions[key.rank()];
  }

  /** Returns the new version, once it is acknowledged. */
  synchronized int write(Key key) {
    int version = ++versions[key.rank()];
    double sent = History.now();
    store(key, version);
    history.writes.add(new Write(key, version, sent, History.now()));
    return version;
  }

  /** Tries until it is acknowledged. */
  private void store(Key key, int version) {
    if (backend.isHttp()) {
      fleet.service(backend).write(key, version);
      return;
    }
    while (!(backend.isRedis() ? toRedis(key, version) : fleet.postgres.write(key, version))) {
      Threads.sleep(10);
    }
  }

  private boolean toRedis(Key key, int version) {
    byte[] name = key.toString().getBytes(UTF_8);
    return (key.isAbsent(version)
            ? redis.call("DEL", name)
            : redis.call("SET", name, key.value(version)))
        .isPresent();
  }
}
