package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A backend in memory, which a test can write to, hold up or break. */
public final class Shelf implements Source, NonBlocking {
  public final ChangeLog log = ChangeLog.origin(7, 1 << 20).asSoleWriter();
  public final AtomicInteger fetches = new AtomicInteger();

  private final Map<Key, Value> values = new ConcurrentHashMap<>();
  private final List<Batch> held = new ArrayList<>();
  private final String dataset;
  private boolean holding;
  private volatile String failure;

  /** Holds other data than any other shelf. */
  public Shelf() {
    this(UUID.randomUUID().toString());
  }

  Shelf(String dataset) {
    this.dataset = dataset;
  }

  @Override
  public String dataset() {
    return dataset;
  }

  public void put(String key, String value) {
    put(Key.of(key), value.getBytes(UTF_8));
  }

  public void put(Key key, byte[] value) {
    putUnannounced(key, value);
    log.appendCommitted(key);
  }

  public void putUnannounced(Key key, byte[] value) {
    values.put(key, Value.wrap(value));
  }

  /** Writes a value whose change carries it. */
  public void put(String key, String text, long version) {
    Value value = Value.wrap(text.getBytes(UTF_8)).withVersion(version);
    values.put(Key.of(key), value);
    log.appendCommitted(Key.of(key), value);
  }

  public void failWith(String reason) {
    failure = reason;
  }

  public synchronized void hold() {
    holding = true;
  }

  public void release() {
    List<Batch> batches;
    synchronized (this) {
      holding = false;
      batches = List.copyOf(held);
      held.clear();
    }
    batches.forEach(this::answer);
  }

  @Override
  public void fetch(Batch batch) {
    synchronized (this) {
      fetches.addAndGet(batch.keys().size());
      if (holding) {
        held.add(batch);
        return;
      }
    }
    answer(batch);
  }

  private void answer(Batch batch) {
    if (failure != null) {
      batch.failAll(failure);
    }
    for (int i = 0; i < batch.keys().size(); i++) {
      batch.answer(i, values.getOrDefault(batch.keys().get(i), Value.NOT_FOUND));
    }
  }
}
