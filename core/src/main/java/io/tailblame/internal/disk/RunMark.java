package io.tailblame.internal.disk;

import io.tailblame.disk.Disk;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Note.Topic;
import io.tailblame.internal.store.Store;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A random number that each run of a server leaves in its shared memory, on its disk, and in a
 * third place that is always there. Memory or a disk that a run went without has missed that run's
 * drops, and cannot know it. Its mark is then not the latest.
 */
public final class RunMark {
  /** No run has this mark. */
  public static final long NONE = 0;

  /** The whole server has no other use for this topic. */
  private static final Topic TOPIC = Topic.PROOF;

  private RunMark() {}

  @SuppressWarnings("exports")
  public static long on(Disk disk) {
    return read(DiskTier.serverNote(disk, TOPIC));
  }

  /**
   * Ends what the last run did not use, and marks both tiers as this run's. Call it before they are
   * given to an engine.
   *
   * @param last the mark from the third place, where {@code next} has since taken its place. If
   *     that is {@link #NONE}, memory is judged only by its own seal.
   */
  @SuppressWarnings("exports")
  public static void pass(Store store, @Nullable Disk disk, long last, long next) {
    Note inMemory = store.note(TOPIC);
    // The third place may be the old copy, and the disk with it.
    boolean disagree = last != NONE && read(inMemory) != NONE && read(inMemory) != last;
    if (disagree) {
      store.clearUnopenedNotes(Topic.PROOF, backend -> true);
      store.note(Topic.DROPS).clear();
    }
    write(inMemory, next);
    if (disk != null) {
      Note lineage = DiskTier.serverNote(disk, Topic.DROPS); // A disk with none is emptied.
      if (disagree || on(disk) != last) {
        lineage.clear();
      }
      if (!write(DiskTier.serverNote(disk, TOPIC), next)) {
        lineage.clear();
      }
    }
  }

  private static long read(Note note) {
    return note.length() == Long.BYTES ? note.read().getLong() : NONE;
  }

  private static boolean write(Note note, long mark) {
    return note.replace(ByteBuffer.allocate(Long.BYTES).putLong(mark).flip());
  }
}
