package io.tailblame;

import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Fetches through an app's own loader. */
final class LoaderSource<V> implements Source {
  private final AsyncBulkLoader<V> loader;
  private final Codec<V> codec;
  private final boolean keyByKey;

  LoaderSource(AsyncBulkLoader<V> loader, Codec<V> codec, boolean keyByKey) {
    this.loader = loader;
    this.codec = codec;
    this.keyByKey = keyByKey;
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
    List<CompletableFuture<?>> loads = new ArrayList<>();
    if (keyByKey) {
      indexes.forEach((key, index) -> loads.add(load(batch, Map.of(key, index))));
    } else if (!indexes.isEmpty()) {
      loads.add(load(batch, indexes));
    }
    batch.onExpiry(() -> loads.forEach(load -> load.cancel(true)));
  }

  private CompletableFuture<?> load(Batch batch, Map<String, Integer> indexes) {
    CompletableFuture<? extends Map<String, ? extends V>> load;
    try {
      load = loader.loadAll(Collections.unmodifiableSet(indexes.keySet()));
    } catch (RuntimeException e) {
      load = CompletableFuture.failedFuture(e);
    }
    var unused =
        load.whenComplete(
            (values, failure) ->
                indexes.forEach((key, index) -> settle(batch, index, key, values, failure)));
    return load;
  }

  private void settle(
      Batch batch,
      int index,
      String key,
      Map<String, ? extends V> values,
      @Nullable Throwable failure) {
    if (failure != null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
      batch.fail(index, "the loader failed", cause == null ? failure : cause);
      return;
    }
    Value encoded;
    try {
      V value = values.get(key);
      encoded = value == null ? Value.NOT_FOUND : Value.wrap(codec.encode(value));
    } catch (RuntimeException e) {
      batch.fail(index, "the loader's answer could not be encoded", e);
      return;
    }
    batch.answer(index, encoded);
  }
}
