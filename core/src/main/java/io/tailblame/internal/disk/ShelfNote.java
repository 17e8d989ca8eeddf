package io.tailblame.internal.disk;

import io.tailblame.disk.Shelf;
import io.tailblame.internal.store.Note;
import java.nio.ByteBuffer;

/** A {@link Note} on disk. After a power cut it may be as it was a moment earlier. */
final class ShelfNote implements Note {
  private final Shelf shelf;
  private final int topic;
  private int length;
  private boolean frozen;

  @SuppressWarnings("EnumOrdinal") // A test pins the order.
  ShelfNote(Shelf shelf, Topic topic) {
    this.shelf = shelf;
    this.topic = topic.ordinal();
    this.length = read().remaining();
  }

  @Override
  public synchronized int length() {
    return length;
  }

  @Override
  public ByteBuffer read() {
    return shelf.note(topic);
  }

  @Override
  public synchronized boolean append(ByteBuffer bytes) {
    boolean taken = !frozen && shelf.appendToNote(topic, bytes.duplicate());
    length += taken ? bytes.remaining() : 0;
    return taken;
  }

  @Override
  public synchronized boolean replace(ByteBuffer bytes) {
    boolean taken = !frozen && shelf.replaceNote(topic, bytes.duplicate());
    length = taken ? bytes.remaining() : length;
    return taken;
  }

  @Override
  public synchronized void clear() {
    if (length > 0) {
      boolean unused = replace(ByteBuffer.allocate(0));
    }
  }

  /** Makes it refuse every later change. */
  synchronized void freeze() {
    frozen = true;
  }
}
