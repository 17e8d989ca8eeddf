package io.tailblame.internal.disk;

import io.tailblame.internal.store.Note;
import java.nio.ByteBuffer;

/**
 * Writes a note in shared memory and then on disk. It is read from memory, if that has it. A change
 * that only one of the two had room for counts as refused.
 */
public record MirroredNote(Note inMemory, Note onDisk) implements Note {
  static Note of(Note inMemory, Note onDisk) {
    return onDisk == Note.NONE ? inMemory : new MirroredNote(inMemory, onDisk);
  }

  @Override
  public int length() {
    return Math.max(inMemory.length(), onDisk.length());
  }

  @Override
  public ByteBuffer read() {
    return (inMemory.length() > 0 ? inMemory : onDisk).read();
  }

  @Override
  public boolean append(ByteBuffer bytes) {
    return inMemory.append(bytes.duplicate()) && onDisk.append(bytes);
  }

  @Override
  public boolean replace(ByteBuffer bytes) {
    boolean taken = inMemory.replace(bytes.duplicate());
    return onDisk.replace(bytes) && taken;
  }

  @Override
  public void clear() {
    inMemory.clear();
    onDisk.clear();
  }
}
