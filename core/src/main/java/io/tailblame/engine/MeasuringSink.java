package io.tailblame.engine;

import io.tailblame.data.ValueSink;
import java.nio.ByteBuffer;

/** Passes a value on to another sink, and notes its size. */
final class MeasuringSink implements ValueSink {
  final ValueSink target;
  int sizeBytes;

  MeasuringSink(ValueSink target) {
    this.target = target;
  }

  @Override
  public void begin(int lengthBytes, int sizeBytes) {
    this.sizeBytes = sizeBytes;
    target.begin(lengthBytes, sizeBytes);
  }

  @Override
  public void tag(int encoding, long version) {
    target.tag(encoding, version);
  }

  @Override
  public void append(ByteBuffer source, int offset, int length) {
    target.append(source, offset, length);
  }

  @Override
  public void notFound() {
    sizeBytes = 0;
    target.notFound();
  }
}
