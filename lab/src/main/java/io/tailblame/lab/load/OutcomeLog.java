package io.tailblame.lab.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Wire;

/**
 * Writes outcomes down, for another machine to judge. Any thread may call it.
 *
 * <p>Reads are nearly all of it, and those of one page mostly share a server and both instants. So
 * these are written once, ahead of the reads that they apply to.
 */
final class OutcomeLog implements Outcomes {
  /** Over 10 s of all that one machine can send. */
  static final int MAX_BYTES = 64 << 20;

  private static final byte DUE = 1;
  private static final byte LATE = 2;
  private static final byte REPLY = 3;
  private static final byte READ = 4;
  private static final byte WRONG = 5;
  private static final byte ENDED = 6;
  private static final byte SCORED = 7;

  private record Reply(int server, long sentNanos, long arrivedNanos) {}

  private static final Reply NO_REPLY = new Reply(-1, 0, 0);

  private final ByteBuf out = Unpooled.buffer();
  private Reply reply = NO_REPLY;
  private boolean overflowed;

  @Override
  public synchronized void due(long dueNanos) {
    begin(DUE).writeLong(dueNanos);
  }

  @Override
  public synchronized void late(long dueNanos) {
    begin(LATE).writeLong(dueNanos);
  }

  @Override
  public synchronized void read(
      int server, int backend, long id, long version, long sentNanos, long arrivedNanos) {
    Reply current = new Reply(server, sentNanos, arrivedNanos);
    if (!current.equals(reply)) {
      reply = current;
      begin(REPLY).writeInt(server).writeLong(sentNanos).writeLong(arrivedNanos);
    }
    Wire.writeCount(begin(READ), backend);
    writeSmall(id);
    writeSmall(version);
  }

  @Override
  public synchronized void wrong(int server, int backend, long id, String got, long arrivedNanos) {
    Wire.writeText(begin(WRONG).writeInt(server).writeInt(backend).writeLong(id), got);
    out.writeLong(arrivedNanos);
  }

  @Override
  public synchronized void ended(int server, long sentNanos, long endedNanos) {
    begin(ENDED).writeInt(server).writeLong(sentNanos).writeLong(endedNanos);
  }

  @Override
  public synchronized void scored(
      int server, long dueNanos, long latencyNanos, int lookups, int failedLookups) {
    begin(SCORED).writeInt(server).writeLong(dueNanos).writeLong(latencyNanos);
    out.writeInt(lookups).writeInt(failedLookups);
  }

  private ByteBuf begin(byte type) {
    if (out.writerIndex() > MAX_BYTES) {
      overflowed = true;
      out.clear();
    }
    return out.writeByte(type);
  }

  /** Writes a number from 0 to 2^62, in few bytes if it is small. */
  private void writeSmall(long number) {
    Wire.writeCount(out, (int) (number >>> 31));
    Wire.writeCount(out, (int) (number & Integer.MAX_VALUE));
  }

  private static long readSmall(ByteBuf in) {
    return (long) Wire.readCount(in, Integer.MAX_VALUE) << 31
        | Wire.readCount(in, Integer.MAX_VALUE);
  }

  /** Returns whether outcomes were ever dropped, because nobody took them. */
  synchronized boolean overflowed() {
    return overflowed;
  }

  /** Returns all that has been written since the last call. */
  synchronized byte[] take() {
    byte[] bytes = new byte[out.readableBytes()];
    out.readBytes(bytes).clear();
    reply = NO_REPLY;
    return bytes;
  }

  /** Passes on what {@link #take} returned, with {@code offsetNanos} added to each instant. */
  static void replay(ByteBuf in, long offsetNanos, Outcomes to) {
    Reply reply = NO_REPLY;
    while (in.isReadable()) {
      byte type = in.readByte();
      switch (type) {
        case DUE -> to.due(in.readLong());
        case LATE -> to.late(in.readLong());
        case REPLY ->
            reply =
                new Reply(in.readInt(), in.readLong() + offsetNanos, in.readLong() + offsetNanos);
        case READ ->
            to.read(
                reply.server(),
                Wire.readCount(in, Integer.MAX_VALUE),
                readSmall(in),
                readSmall(in),
                reply.sentNanos(),
                reply.arrivedNanos());
        case WRONG ->
            to.wrong(
                in.readInt(),
                in.readInt(),
                in.readLong(),
                Wire.readText(in),
                in.readLong() + offsetNanos);
        case ENDED ->
            to.ended(in.readInt(), in.readLong() + offsetNanos, in.readLong() + offsetNanos);
        case SCORED ->
            to.scored(in.readInt(), in.readLong(), in.readLong(), in.readInt(), in.readInt());
        default -> throw new IllegalArgumentException("no outcome has type " + type);
      }
    }
  }
}
