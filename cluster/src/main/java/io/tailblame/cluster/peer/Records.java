package io.tailblame.cluster.peer;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.internal.peer.Frame;

/**
 * What a frame on a peer link is made of. Each record is a kind (1 byte), a number (8), a length
 * (4) and that many bytes, so that everything bound for one link can leave in one write.
 */
final class Records {
  static final int HEADER_BYTES = 13;

  /**
   * The dialler's first record, and since format 5 the listener's too. Its bytes say where the
   * sender can be dialled, and the name of its cell. Its number is for {@link Namesakes}.
   */
  static final byte HELLO = 0;

  /** A message from the pool at one end to the pool at the other. */
  static final byte DIRECT = 1;

  /** A message for a hub to pass on. The number is its receiver's id. */
  static final byte TO = 2;

  /** A message that a hub has passed on. The number is its sender's id. */
  static final byte FROM = 3;

  /** Asks for its number to be sent back at once, in an echo. */
  static final byte PROBE = 4;

  static final byte ECHO = 5;

  /** An echo from a server that has no time to spare for being a hub. */
  static final byte FULL_ECHO = 6;

  /** Has the name and address of a server of the sender's cell. Only release 0.9.0 sends it. */
  static final byte MEMBER = 7;

  /** The policy that the sender runs. It is sent once on a link within a cell, or with a census. */
  static final byte POLICY = 8;

  /** The sender's map of the fleet, for a peer that hears no controller. It answers a hello. */
  static final byte MAP = 10;

  /** Has the name, address and cell of a server that the sender has a link with. */
  static final byte CONTACT = 11;

  /** A message between the feeds of the two ends. */
  static final byte FEED = 12;

  /**
   * The dialler's first record on a {@link Lane}, in place of a hello, since format 5. It has no
   * bytes.
   */
  static final byte LANE = 13;

  /** Asks for contacts, since format 5. Its bytes are the sums of {@link Introductions}. */
  static final byte CENSUS = 14;

  /** Says that another process has the receiver's name, since format 5. It has no bytes. */
  static final byte NAMESAKE = 15;

  static final int FORMAT = 5;

  private static final String PREFIX = "cell/";

  /** That of release 0.9.0. */
  private static final int OLDEST_FORMAT = 4;

  /** Takes a record whose bytes are next in its frame, and leaves the frame's position alone. */
  @FunctionalInterface
  interface RecordReader {
    void read(byte kind, long number, int length);
  }

  private Records() {}

  static void forEach(ByteBuf frame, RecordReader reader) {
    while (frame.isReadable()) {
      byte kind = frame.readByte();
      long number = frame.readLong();
      int length = frame.readInt();
      if (length < 0 || length > frame.readableBytes()) {
        throw new IllegalArgumentException("a record runs past the end of its frame");
      }
      reader.read(kind, number, length);
      frame.skipBytes(length);
    }
  }

  /** Names the listener's cell, so that the handshake refuses a dialler who expects another. */
  static Protocol protocol(String cell) {
    return new Protocol(PREFIX + cell, FORMAT, Frame.MAX_BYTES, /* carriesValues= */ true)
        .since(OLDEST_FORMAT)
        .quietSince(FORMAT);
  }

  /** Is for dialling the seeds that are listed under a cell's name, its zone, or both. */
  static Protocol protocolOfSeeds(String listing) {
    return protocol(listing)
        .namedBy(
            name -> {
              if (!name.startsWith(PREFIX)) {
                return false;
              }
              String cell = name.substring(PREFIX.length());
              return withoutZone(cell).equals(withoutZone(listing))
                  || (!listing.isEmpty() && ServerId.zoneOf(cell).equals(listing));
            });
  }

  /** Returns the cell of the server that accepted a link. */
  static String cellOfListener(Link link) {
    return link.protocolName().substring(PREFIX.length());
  }

  private static String withoutZone(String cell) {
    int mark = cell.lastIndexOf(ServerId.ZONE_MARK);
    return mark < 0 ? cell : cell.substring(0, mark);
  }
}
