package io.tailblame.cluster.link;

import io.netty.buffer.ByteBuf;

/** A link that passes every call on to another. A subclass may put a header on each frame. */
public abstract class ForwardingLink implements Link {
  private final Link inner;

  protected ForwardingLink(Link inner) {
    this.inner = inner;
  }

  @Override
  public String remoteName() {
    return inner.remoteName();
  }

  @Override
  public int format() {
    return inner.format();
  }

  @Override
  public boolean send(ByteBuf frame) {
    return inner.send(frame);
  }

  @Override
  public ByteBuf newFrame(int expectedBytes) {
    return inner.newFrame(expectedBytes);
  }

  @Override
  public long backlogBytes() {
    return inner.backlogBytes();
  }

  @Override
  public void close() {
    inner.close();
  }
}
