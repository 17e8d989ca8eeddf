package io.tailblame.internal.pack;

import io.tailblame.data.Value;
import org.jspecify.annotations.Nullable;

/** Turns a value from one form into the other, and keeps its version. Any thread may call it. */
public interface Compressor {
  /** Returns a plain value's packed form, however little it saves, or null if it has none. */
  @Nullable Value pack(Value plain);

  /** Returns a packed value's plain form, or null if it is damaged or of an unknown encoding. */
  @Nullable Value unpack(Value packed);

  /** Does the same for a value in either form. */
  default @Nullable Value plain(Value value) {
    if (value.encoding() == Value.PLAIN) {
      return value;
    }
    Value original = value.original();
    return original != null ? original : unpack(value);
  }
}
