package io.tailblame;

import io.tailblame.LoaderThread.NestedLookupException;
import io.tailblame.data.Value;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Fault;
import io.tailblame.source.Source;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;

/** Fetches through an app's own loader and codec. */
final class LoaderSource<V> implements Source {
  /** Any of the three kinds of loader. It may block. */
  @FunctionalInterface
  interface Load<V> {
    CompletableFuture<? extends Map<String, ? extends V>> start(Set<String> keys) throws Exception;
  }

  /** A chain of causes may be a loop. */
  private static final int MAX_CAUSES = 16;

  private final AppCalls calls;
  private final SettlingKeys settling;
  private final Load<V> load;
  private final Codec<V> codec;
  private final Concurrency concurrency;

  LoaderSource(
      AppCalls calls,
      SettlingKeys settling,
      Load<V> load,
      Codec<V> codec,
      Concurrency concurrency) {
    this.calls = calls;
    this.settling = settling;
    this.load = load;
    this.codec = codec;
    this.concurrency = concurrency;
  }

  @Override
  public Concurrency concurrency() {
    return concurrency;
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return settling.watch(Source.super.follow(feed));
  }

  @Override
  public void fetch(Batch batch) {
    Map<String, Integer> indexes = new LinkedHashMap<>();
    for (int index = 0; index < batch.keys().size(); index++) {
      String key = TextKeys.toText(batch.keys().get(index));
      if (key == null) {
        batch.fail(index, "the key is not UTF-8");
      } else {
        indexes.put(key, index);
      }
    }
    if (!indexes.isEmpty()) {
      batch.onExpiry(start(batch, indexes));
    }
  }

  private Runnable start(Batch batch, Map<String, Integer> indexes) {
    BitSet unsettled = settling.among(batch.keys());
    return calls.<Map<String, ? extends V>>start(
        () -> load.start(Collections.unmodifiableSet(indexes.keySet())),
        values -> indexes.forEach((key, index) -> answer(batch, index, key, values, unsettled)),
        cause -> indexes.values().forEach(index -> fail(batch, index, "the loader failed", cause)));
  }

  private void answer(
      Batch batch, int index, String key, Map<String, ? extends V> values, BitSet unsettled) {
    Value encoded;
    try {
      V value = values.get(key);
      encoded = value == null ? Value.NOT_FOUND : Value.wrap(codec.encode(value));
      AppCalls.failIfLookedUp();
    } catch (Throwable cause) {
      var unused = LoaderThread.takeRefusal();
      fail(batch, index, "the loader's answer could not be encoded", cause);
      return;
    }
    batch.answerExpiring(index, encoded, unsettled.get(index) ? 0 : Lease.FOREVER);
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
