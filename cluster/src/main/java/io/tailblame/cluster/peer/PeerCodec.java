package io.tailblame.cluster.peer;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Value;
import io.tailblame.engine.PeerMessage;
import io.tailblame.engine.PeerMessage.Ask;
import io.tailblame.engine.PeerMessage.Declined;
import io.tailblame.engine.PeerMessage.Found;
import io.tailblame.engine.PeerMessage.Ping;
import io.tailblame.engine.PeerMessage.Pong;
import io.tailblame.engine.PeerMessage.Reply;
import io.tailblame.engine.PeerMessage.Result;
import io.tailblame.engine.PeerMessage.Wanted;
import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;

/** The bytes of peer messages. Readers throw as those of {@link Wire} do. */
final class PeerCodec {
  /** Room for the longest value, and as much again. */
  static final int MAX_FRAME_BYTES = 2 * Value.MAX_BYTES;

  private static final int FIELDS_BYTES = 40;

  private static final byte HELLO = 0;
  private static final byte ASK = 1;
  private static final byte REPLY = 2;
  private static final byte PING = 3;
  private static final byte PONG = 4;

  private static final byte DECLINED = 0;
  private static final byte NOT_FOUND = 1;
  private static final byte FOUND = 2;

  private PeerCodec() {}

  /** Names the cell, so that the handshake refuses a server from any other. */
  static Protocol protocol(String cell) {
    return new Protocol("peer/" + cell, 1, MAX_FRAME_BYTES);
  }

  /** Writes the dialler's first frame, which says where it can be dialled in turn. */
  static void writeHello(ByteBuf out, Address advertised) {
    Wire.writeAddress(out.writeByte(HELLO), advertised);
  }

  /** Reads a hello, or leaves any other frame unread and returns null. */
  static @Nullable Address readHello(ByteBuf in) {
    return in.getByte(in.readerIndex()) == HELLO ? Wire.readAddress(in.skipBytes(1)) : null;
  }

  /** Returns at least the length of a reply, and about that of any other message. */
  static long expectedBytes(PeerMessage message) {
    long bytes = FIELDS_BYTES;
    if (message instanceof Ask ask) {
      for (Wanted wanted : ask.wanted()) {
        bytes += 12 + wanted.backend().length() + wanted.key().length();
      }
    } else if (message instanceof Reply reply) {
      for (Result result : reply.results()) {
        bytes += FIELDS_BYTES + (result instanceof Found found ? found.value().bytes().length : 0);
      }
    }
    return bytes;
  }

  static void write(ByteBuf out, PeerMessage message) {
    if (message instanceof Ask ask) {
      out.writeByte(ASK).writeLong(ask.id()).writeLong(ask.maxAgeNanos());
      Wire.writeList(out, ask.wanted(), PeerCodec::writeWanted);
    } else if (message instanceof Reply reply) {
      out.writeByte(REPLY).writeLong(reply.id());
      Wire.writeList(out, reply.results(), PeerCodec::writeResult);
    } else if (message instanceof Ping ping) {
      out.writeByte(PING).writeLong(ping.token());
    } else if (message instanceof Pong pong) {
      out.writeByte(PONG).writeLong(pong.token());
    }
  }

  static PeerMessage read(ByteBuf in) {
    byte kind = in.readByte();
    return switch (kind) {
      case ASK ->
          new Ask(
              in.readLong(),
              in.readLong(),
              Wire.readList(in, PeerMessage.MAX_KEYS, PeerCodec::readWanted));
      case REPLY ->
          new Reply(in.readLong(), Wire.readList(in, PeerMessage.MAX_KEYS, PeerCodec::readResult));
      case PING -> new Ping(in.readLong());
      case PONG -> new Pong(in.readLong());
      default -> throw new IllegalArgumentException("there is no peer message of kind " + kind);
    };
  }

  private static void writeWanted(ByteBuf out, Wanted wanted) {
    Wire.writeText(out, wanted.backend());
    out.writeLong(wanted.dataset());
    Wire.writeKey(out, wanted.key());
  }

  private static Wanted readWanted(ByteBuf in) {
    return new Wanted(Wire.readText(in), in.readLong(), Wire.readKey(in));
  }

  private static void writeResult(ByteBuf out, Result result) {
    Wire.writeCount(out, result.index());
    if (result instanceof Found found) {
      out.writeByte(found.value().found() ? FOUND : NOT_FOUND).writeLong(found.ageNanos());
      Wire.writeOptional(out, found.goodAt(), Wire::writePosition);
      if (found.value().found()) {
        Wire.writeBytes(out, found.value().bytes());
      }
    } else {
      out.writeByte(DECLINED);
    }
  }

  private static Result readResult(ByteBuf in) {
    int index = Wire.readCount(in, PeerMessage.MAX_KEYS - 1);
    int kind = Wire.readCount(in, FOUND);
    if (kind == DECLINED) {
      return new Declined(index);
    }
    long ageNanos = in.readLong();
    Position goodAt = Wire.readOptional(in, Wire::readPosition);
    Value value = kind == FOUND ? Value.wrap(Wire.readBytes(in, Value.MAX_BYTES)) : Value.NOT_FOUND;
    return new Found(index, value, ageNanos, goodAt);
  }
}
