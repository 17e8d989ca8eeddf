package io.tailblame.sources.support.sql;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.source.ForwardingBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some keys of a batch, with what is left of its lifetime. */
final class RestOfBatch extends ForwardingBatch {
  private final List<Integer> indexes;
  private final List<Key> keys;
  private final long spentNanos;

  RestOfBatch(Batch whole, List<Integer> indexes, long spentNanos) {
    super(whole);
    this.indexes = List.copyOf(indexes);
    this.keys = indexes.stream().map(whole.keys()::get).toList();
    this.spentNanos = spentNanos;
  }

  @Override
  public List<Key> keys() {
    return keys;
  }

  @Override
  public long lifetimeNanos() {
    return Math.max(0, super.lifetimeNanos() - spentNanos);
  }

  @Override
  public @Nullable Value held(int index) {
    return super.held(indexes.get(index));
  }

  @Override
  public void answer(int index, Value value, Dating dating) {
    super.answer(indexes.get(index), value, dating);
  }

  @Override
  public void fail(int index, String reason) {
    super.fail(indexes.get(index), reason);
  }

  @Override
  public void fail(int index, Fault fault, String reason, @Nullable Throwable cause) {
    super.fail(indexes.get(index), fault, reason, cause);
  }
}
