package io.tailblame.disk;

import static io.tailblame.disk.Device.BLOCK;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a region's summary, on the worker. The summary grows up from the region's start,
 * and the values grow down from its end, so recovery reads no values.
 *
 * <pre>
 * region: salt 16 | link 16 | frames | zero 4 | unused | records
 * frame:  sealed length 4 | sealed({@link Entry entries})
 * </pre>
 *
 * The salt is new for each use of the region, and gives its key. Each frame is sealed in the
 * context of the tag before it, and the link is the last tag of the region before. So the whole log
 * is one chain, and no frame of an earlier lap or another history can join it. Each frame's records
 * end at a block's boundary.
 */
final class Summary {
  static final int SALT_BYTES = 16;
  static final int HEADER_BYTES = SALT_BYTES + Seal.TAG_BYTES;

  private static final int CHUNK_BYTES = 128 << 10;

  interface Visitor {
    /** The position is that of a value's record. */
    void visit(Entry entry, long position);
  }

  private final Log log;
  private final long start;
  private final byte @Nullable [] link;
  private final byte[] sought;
  private final Visitor visitor;

  private @Nullable Seal seal;
  private byte[] tag = {};
  private int framesEnd;
  private int recordsStart;
  private boolean hasFrames;
  private boolean reached;
  private boolean senseless;

  /**
   * Prepares to read a region.
   *
   * @param link what the region must follow, or null for anything
   * @param sought the tag of a frame to look out for
   */
  Summary(Log log, long region, byte @Nullable [] link, byte[] sought, Visitor visitor) {
    this.log = log;
    this.link = link;
    this.sought = sought;
    this.visitor = visitor;
    start = log.geometry().startOf(region);
    recordsStart = log.geometry().regionBytes();
  }

  static Seal sealOf(byte[] secret, byte[] salt) {
    return Seal.of(secret, "region", salt);
  }

  /** Visits the entries of every sound frame up to the first that is not. */
  void read(Runnable done) {
    readOn(CHUNK_BYTES, done);
  }

  /** Returns the region's seal, or null if it has no sound frame. */
  @Nullable Seal seal() {
    return hasFrames ? seal : null;
  }

  byte[] lastTag() {
    return tag;
  }

  boolean reachedSought() {
    return reached;
  }

  /** Returns whether a frame had a good seal but could not be parsed. Some of it was visited. */
  boolean isSenseless() {
    return senseless;
  }

  private void readOn(int wanted, Runnable done) {
    int length = Math.min(Math.max(wanted, CHUNK_BYTES), recordsStart - framesEnd);
    log.device()
        .read(
            start + framesEnd,
            length,
            bytes -> {
              ByteBuffer copy = bytes == null ? null : ByteBuffer.allocate(length).put(bytes);
              log.device()
                  .execute(
                      () -> {
                        int more = copy == null ? 0 : parse(copy.flip());
                        if (more > 0 && more <= recordsStart - framesEnd) {
                          readOn(more, done);
                        } else {
                          done.run();
                        }
                      });
            });
  }

  /** Takes the whole frames, and returns how many bytes the next needs, or 0 if there is none. */
  private int parse(ByteBuffer in) {
    if (seal == null) {
      byte[] salt = new byte[SALT_BYTES];
      tag = new byte[Seal.TAG_BYTES];
      in.get(salt).get(tag);
      if (link != null && !Arrays.equals(link, tag)) {
        return 0;
      }
      seal = sealOf(log.settings().secret(), salt);
      framesEnd = HEADER_BYTES;
    }
    while (in.remaining() >= Integer.BYTES) {
      int length = in.getInt();
      if (length > in.remaining()) {
        return Integer.BYTES + length;
      }
      ByteBuffer entries = seal.open(in, length, tag);
      if (entries == null) {
        return 0;
      }
      framesEnd += Integer.BYTES + length;
      if (!visitAll(entries)) {
        senseless = true;
        return 0;
      }
      tag = Seal.lastTag(in);
      hasFrames = true;
      reached |= Arrays.equals(tag, sought);
    }
    return Integer.BYTES;
  }

  private boolean visitAll(ByteBuffer entries) {
    while (entries.hasRemaining()) {
      Entry entry;
      try {
        entry = Entry.read(entries);
      } catch (BufferUnderflowException | IllegalArgumentException e) {
        return false;
      }
      if (entry instanceof Entry.Stored stored) {
        int bytes = stored.recordBytes();
        int room = Math.min(log.geometry().maxRecordBytes(), recordsStart - framesEnd);
        if (bytes <= 0 || bytes > room || bytes % Geometry.UNIT != 0) {
          return false;
        }
        recordsStart -= bytes;
      }
      visitor.visit(entry, start + recordsStart);
    }
    recordsStart &= -BLOCK;
    return true;
  }
}
