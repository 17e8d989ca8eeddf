package io.tailblame.disk;

import static io.tailblame.disk.Device.BLOCK;
import static io.tailblame.disk.Geometry.roundUp;

import io.tailblame.disk.Entry.Stored;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The region that is being filled, in the format that {@link Summary} reads. Changes are added to a
 * frame, and the frame is then cut into writes. It belongs to the worker.
 */
final class Head {
  /** A frame is cut at about this size, so that a sync need not wait long behind it. */
  private static final int FRAME_BYTES = 1 << 20;

  /** A frame's length and seal, and the zero that follows it. */
  private static final int FRAMING_BYTES = 2 * Integer.BYTES + Seal.OVERHEAD;

  record Write(long position, ByteBuffer bytes) {}

  record Placing(Put put, long position) {}

  /**
   * One frame and its records.
   *
   * @param tag the frame's
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Cut(List<Write> writes, List<Placing> placings, byte[] tag) {}

  final long region;
  final Seal seal;

  private final Log log;
  private final long start;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Placing> placings = new ArrayList<>();
  private byte[] tag;

  /** The summary's last block so far, which is written again with the next frame. */
  private byte[] lastBlock;

  private int framesEnd = Summary.HEADER_BYTES;
  private int recordsStart;
  private int entriesBytes;
  private int recordsBytes;
  private boolean full;

  Head(Log log, long region, byte[] link) {
    this.log = log;
    this.region = region;
    byte[] salt = new byte[Summary.SALT_BYTES];
    log.settings().random().nextBytes(salt);
    seal = Summary.sealOf(log.settings().secret(), salt);
    start = log.geometry().startOf(region);
    recordsStart = log.geometry().regionBytes();
    tag = link;
    lastBlock = ByteBuffer.allocate(Summary.HEADER_BYTES).put(salt).put(link).array();
  }

  /** Returns whether a change has found no room in the region. */
  boolean isFull() {
    return full;
  }

  boolean hasEntries() {
    return !entries.isEmpty();
  }

  /** Returns whether the entry can join this frame. */
  boolean accepts(Entry entry) {
    int records = recordsBytes + (entry instanceof Stored stored ? stored.recordBytes() : 0);
    int frames = framesEnd + FRAMING_BYTES + entriesBytes + entry.length();
    full = roundUp(frames, BLOCK) + roundUp(records, BLOCK) > recordsStart;
    return !full && entriesBytes + recordsBytes < FRAME_BYTES;
  }

  void add(Entry entry) {
    entries.add(entry);
    entriesBytes += entry.length();
  }

  void add(Put put) {
    add(put.entry);
    recordsBytes += put.entry.recordBytes();
    placings.add(new Placing(put, start + recordsStart - recordsBytes));
  }

  /** Encrypts the frame, and starts the next. */
  Cut cut() {
    List<Write> writes = placings.isEmpty() ? List.of(frame()) : List.of(records(), frame());
    Cut cut = new Cut(writes, List.copyOf(placings), tag);
    entries.clear();
    placings.clear();
    entriesBytes = 0;
    recordsBytes = 0;
    return cut;
  }

  private Write records() {
    ByteBuffer out = ByteBuffer.allocate(roundUp(recordsBytes, BLOCK));
    recordsStart -= out.capacity();
    for (Placing placing : placings) {
      Put put = placing.put();
      byte[] context = Records.context(placing.position(), put.shelfName, put.entry.key());
      out.position((int) (placing.position() - start - recordsStart));
      Records.write(put.found, seal, context, log.settings().random(), out);
    }
    return new Write(start + recordsStart, out.clear());
  }

  private Write frame() {
    ByteBuffer plain = ByteBuffer.allocate(entriesBytes);
    entries.forEach(entry -> entry.write(plain));
    int from = framesEnd - lastBlock.length;
    ByteBuffer out =
        ByteBuffer.allocate(roundUp(lastBlock.length + FRAMING_BYTES + entriesBytes, BLOCK));
    out.put(lastBlock).putInt(entriesBytes + Seal.OVERHEAD);
    seal.seal(plain.flip(), tag, log.settings().random(), out);
    tag = Seal.lastTag(out);
    framesEnd = from + out.position();
    lastBlock = Arrays.copyOfRange(out.array(), out.position() & -BLOCK, out.position());
    return new Write(start + from, out.clear());
  }
}
