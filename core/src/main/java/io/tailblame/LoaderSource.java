package io.tailblame;

import io.tailblame.LoaderThread.NestedLookupException;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.source.Source;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;
import javax.net.ssl.SSLHandshakeException;

/** Fetches through an app's own loader and codec. */
final class LoaderSource<V> implements Source {
  /** Any of the three kinds of loader. It may block. */
  @FunctionalInterface
  interface Load<V> {
    CompletableFuture<? extends Map<String, ? extends V>> start(Set<String> keys) throws Exception;
  }

  /** One key of a batch. */
  private record Item(int index, String text) {}

  /** A chain of causes may be a loop. */
  private static final int MAX_CAUSES = 16;

  private final AppCalls calls;
  private final Load<V> load;
  private final Codec<V> codec;
  private final ToLongFunction<? super V> versionOf;
  private final Concurrency concurrency;
  private final SplitRation splits = new SplitRation();

  LoaderSource(
      AppCalls calls,
      Load<V> load,
      Codec<V> codec,
      ToLongFunction<? super V> versionOf,
      Concurrency concurrency) {
    this.calls = calls;
    this.load = load;
    this.codec = codec;
    this.versionOf = versionOf;
    this.concurrency = concurrency;
  }

  @Override
  public Concurrency concurrency() {
    return concurrency;
  }

  @Override
  public void fetch(Batch batch) {
    List<Item> items = new ArrayList<>();
    for (int index = 0; index < batch.keys().size(); index++) {
      String text = TextKeys.toText(batch.keys().get(index));
      if (text == null) {
        batch.fail(index, "the key is not UTF-8");
      } else {
        items.add(new Item(index, text));
      }
    }
    if (!items.isEmpty()) {
      BatchLoad loading = new BatchLoad(batch);
      loading.start(items);
      batch.onExpiry(loading::cancel);
    }
  }

  @Override
  public boolean endsWithProcess() {
    return true;
  }

  @Override
  public boolean failsWithCauses() {
    return true;
  }

  /** The calls for one batch. One that throws is made again in halves, to find the key to blame. */
  private final class BatchLoad {
    private final Batch batch;

    // Guarded by this object's lock.
    private final List<AppCalls.Started> started = new ArrayList<>();
    private boolean cancelled;

    BatchLoad(Batch batch) {
      this.batch = batch;
    }

    synchronized void start(List<Item> items) {
      if (cancelled) {
        return;
      }
      boolean ofHalf = !started.isEmpty();
      Set<String> texts = new LinkedHashSet<>();
      items.forEach(item -> texts.add(item.text()));
      AppCalls.Started call =
          calls.<Map<String, ? extends V>>start(
              batch.inTrace(() -> load.start(Collections.unmodifiableSet(texts))),
              values -> {
                splits.noteSuccess(ofHalf);
                items.forEach(item -> answer(batch, item, values));
              },
              cause -> splitOrFail(items, cause));
      started.add(call);
      batch.keepKeysUntil(call.stopped());
    }

    private void splitOrFail(List<Item> items, Throwable cause) {
      if (items.size() > 1 && mayBeOfOneKey(cause) && splits.take()) {
        start(items.subList(0, items.size() / 2));
        start(items.subList(items.size() / 2, items.size()));
      } else {
        items.forEach(item -> fail(batch, item.index(), "the loader failed", cause));
      }
    }

    void cancel() {
      List<AppCalls.Started> all;
      synchronized (this) {
        cancelled = true;
        all = List.copyOf(started);
      }
      all.forEach(AppCalls.Started::cancel);
    }
  }

  private static boolean mayBeOfOneKey(Throwable cause) {
    return cause instanceof Exception
        && !(cause instanceof NestedLookupException)
        && faultOf(cause) == Fault.KEY;
  }

  private void answer(Batch batch, Item item, Map<String, ? extends V> values) {
    Value encoded;
    try {
      V value = values.get(item.text());
      encoded =
          value == null
              ? Value.NOT_FOUND
              : Value.wrap(codec.encode(value)).withVersion(versionOf.applyAsLong(value));
      AppCalls.failIfLookedUp();
    } catch (Throwable cause) {
      var unused = LoaderThread.takeRefusal();
      fail(batch, item.index(), "the loader's answer could not be encoded", cause);
      return;
    }
    // A loader may give null because of a fault in what it reads.
    batch.answer(
        item.index(), encoded, encoded.found() ? Dating.CURRENT : Dating.CURRENT.doubted());
  }

  /** The app's own messages may hold values, so only ours goes in the reason. */
  static void fail(Batch batch, int index, String reason, Throwable cause) {
    boolean ours = cause instanceof NestedLookupException;
    batch.fail(index, faultOf(cause), ours ? String.valueOf(cause.getMessage()) : reason, cause);
  }

  /** Clients wrap the JDK's exceptions in their own, so it looks through the causes. */
  static Fault faultOf(Throwable thrown) {
    Throwable cause = thrown;
    for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++, cause = cause.getCause()) {
      if (cause instanceof ConnectException
          || cause instanceof NoRouteToHostException
          || cause instanceof UnknownHostException
          || cause instanceof SSLHandshakeException) {
        return Fault.UNREACHED;
      }
      if (cause instanceof TimeoutException
          || cause instanceof SocketTimeoutException
          || cause instanceof RejectedExecutionException) {
        return Fault.OVERLOAD;
      }
    }
    return Fault.KEY;
  }
}
