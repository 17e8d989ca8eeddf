package io.tailblame.internal.pack;

import io.tailblame.data.Value;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a value from one form into the other, and keeps its version. Any thread may call it. */
public interface Compressor {
  /** Returns a plain value's packed form, however little it saves, or null if it has none. */
  @Nullable Value pack(Value plain);

  /** Returns a packed value's plain form, or null if it is damaged or of another encoding. */
  @Nullable Value unpack(Value packed);

  /** Starts to make a dictionary for values like these. The future fails if none can be made. */
  CompletableFuture<byte[]> train(List<Value> samples);

  /** Returns a compressor that uses a dictionary. Only the same dictionary unpacks its values. */
  Compressor with(byte[] dictionary);
}
