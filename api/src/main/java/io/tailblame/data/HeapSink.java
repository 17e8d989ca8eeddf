package io.tailblame.data;

import java.nio.ByteBuffer;

/** A sink that copies each value into an array of its own. For one thread at a time. */
public final class HeapSink implements ValueSink {
  private Value value = Value.NOT_FOUND;
  private int filledBytes;

  @Override
  public void begin(int lengthBytes, int sizeBytes) {
    value = Value.standIn(new byte[lengthBytes], sizeBytes);
    filledBytes = 0;
  }

  @Override
  public void beginTagged(int lengthBytes, int sizeBytes, int encoding, long version) {
    begin(lengthBytes, sizeBytes);
    value = value.withEncoding(encoding).withVersion(version);
  }

  @Override
  public void append(ByteBuffer source, int offset, int length) {
    source.get(offset, value.bytes(), filledBytes, length);
    filledBytes += length;
  }

  @Override
  public void notFound() {
    value = Value.NOT_FOUND;
  }

  @Override
  public void accept(Value whole) {
    value = whole;
  }

  /** Returns the value of the last hit. */
  public Value value() {
    return value;
  }
}
