package io.tailblame.lab.micro;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.engine.Backend;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.Usage;
import io.tailblame.lab.micro.Values.Digest;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Source;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The shipping engine over an arena, with a live feed for each backend and attribution on. */
final class EngineContender implements Contender {
  private static final int MAX_PAGE_KEYS = 256;

  private final Tailblame cache;
  private final List<BackendCache<Object>> typed = new ArrayList<>();
  private final Values values;
  private final Engine engine;
  private final Backend[] backends;
  private volatile boolean keepingArrays;

  EngineContender(long capacityBytes, int backendCount, Values values) {
    this.values = values;
    cache = Tailblame.builder().capacityBytes(capacityBytes).build();
    engine = cache.engine();
    Codec<Object> codec =
        Codec.borrowing(
            value -> (byte[]) value,
            (buffer, length) ->
                keepingArrays ? Arrays.copyOf(buffer, length) : Digest.of(buffer, length));
    for (int i = 0; i < backendCount; i++) {
      ChangeLog feed = ChangeLog.origin(1, 1 << 20);
      typed.add(
          cache
              .backend("backend" + i, codec)
              .feed(feed)
              .buildOn((Source & NonBlocking) this::fetch));
    }
    backends = engine.backends().toArray(Backend[]::new);
    double[] equal = new double[backendCount];
    Arrays.fill(equal, 1.0 / backendCount);
    share(equal);
  }

  private void fetch(Batch batch) {
    for (int i = 0; i < batch.keys().size(); i++) {
      batch.answer(i, Value.wrap(values.make(Values.idOf(batch.keys().get(i)))));
    }
  }

  private Backend backendOf(long id) {
    return backends[Contender.backendOf(id, backends.length)];
  }

  @Override
  public Session session() {
    return new EngineSession();
  }

  /**
   * Returns a session that uses the typed API key by key: text in, and a future out.
   *
   * @param arrays whether the codec of every session now gives a new array, as {@link Codec#bytes}
   *     does, or reads the bytes that it is lent, as a parser would
   */
  Session typedSession(boolean arrays) {
    keepingArrays = arrays;
    return ids -> {
      int missed = 0;
      try (var page = cache.openPage()) {
        List<CompletableFuture<Optional<Object>>> answers = new ArrayList<>(ids.length);
        for (long id : ids) {
          var answer =
              page.get(typed.get(Contender.backendOf(id, backends.length)), Values.text(id));
          missed += answer.isDone() ? 0 : 1;
          answers.add(answer);
        }
        for (int i = 0; i < ids.length; i++) {
          Object value = answers.get(i).join().orElseThrow();
          values.check(
              ids[i], value instanceof byte[] all ? Digest.of(all, all.length) : (Digest) value);
        }
      }
      return missed;
    };
  }

  @Override
  public void drop(long id) {
    backendOf(id).drop(Values.key(id));
  }

  @Override
  public void share(double[] parts) {
    Map<String, Share> shares = new HashMap<>();
    for (int i = 0; i < parts.length; i++) {
      shares.put(backends[i].name(), new Share((int) (parts[i] * Share.WHOLE), 0, false));
    }
    PolicyVersion version = new PolicyVersion(engine.policy().version().counter() + 1, "micro", 1);
    engine.apply(new Policy(version, new Allocation(Allocation.Mode.LENDING, shares)));
  }

  @Override
  public Usage usage(int backend) {
    return Objects.requireNonNull(engine.store().usage().get(backends[backend].name()));
  }

  @Override
  public void close() {
    cache.close();
  }

  /** Each hit is copied into one buffer, and read from there. */
  private final class EngineSession implements Session, ValueSink {
    private final Key[] keys = new Key[MAX_PAGE_KEYS];
    private final Backend[] from = new Backend[MAX_PAGE_KEYS];
    private final @Nullable Miss[] misses = new Miss[MAX_PAGE_KEYS];
    private final byte[] buffer = new byte[2 * values.meanBytes()];
    private final Semaphore answered = new Semaphore(0);
    private final Runnable release = answered::release;
    private int length;

    @Override
    public int page(long[] ids) {
      int missed = 0;
      try (Page page = engine.openPage()) {
        warm(ids);
        Round round = page.round();
        for (int i = 0; i < ids.length; i++) {
          misses[i] = round.lookup(from[i], keys[i], this);
          if (misses[i] == null) {
            values.check(ids[i], buffer, length);
          } else {
            missed++;
          }
        }
        round.send(release);
        answered.acquireUninterruptibly();
        for (int i = 0; missed > 0 && i < ids.length; i++) {
          check(ids[i], misses[i]);
        }
      }
      return missed;
    }

    private void warm(long[] ids) {
      for (int i = 0; i < ids.length; i++) {
        keys[i] = Values.key(ids[i]);
        from[i] = backendOf(ids[i]);
      }
      engine.warm(from, keys, ids.length);
    }

    private void check(long id, @Nullable Miss miss) {
      if (miss != null) {
        Value value = miss.value();
        if (value == null) {
          throw new IllegalStateException("a lookup failed", miss.failure());
        }
        values.check(id, value.bytes(), value.bytes().length);
      }
    }

    @Override
    public void begin(int lengthBytes, int sizeBytes) {
      length = 0;
    }

    @Override
    public void append(ByteBuffer source, int offset, int count) {
      source.get(/* index= */ offset, buffer, /* offset= */ length, /* length= */ count);
      length += count;
    }

    @Override
    public void notFound() {
      length = 0;
    }
  }
}
