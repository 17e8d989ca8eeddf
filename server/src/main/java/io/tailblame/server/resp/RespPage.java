package io.tailblame.server.resp;

import io.tailblame.server.sidecar.PageWriter;
import io.tailblame.server.sidecar.Reply;
import io.tailblame.server.sidecar.ReplyBuffer;
import io.tailblame.server.sidecar.Target;
import org.jspecify.annotations.Nullable;

/**
 * Writes the reply to a command that looks up keys.
 *
 * <p>If the command names a kind, that kind's place tells which keys were left out. Most pages are
 * whole, so the place gets nil at first, and is written again only if keys are left out.
 */
final class RespPage extends PageWriter {
  enum Shape {
    /** One value, or one error. */
    SINGLE,

    /** An array of values, or one error if any key failed. */
    WHOLE,

    /** An array in which each key has its value or its error. */
    IN_PLACE
  }

  private final Encoder encoder;
  private final Shape shape;
  private final int places;
  private final boolean namesKind;

  /** A later command may change the connection's protocol before the misses end. */
  private final int protocol;

  private int wholeStartBytes;
  private @Nullable LeftOutKeys leftOut;

  RespPage(ReplyBuffer out, Encoder encoder, Shape shape, int keys, boolean namesKind) {
    super(out, Encoder.FRAMING_BYTES);
    this.encoder = encoder;
    this.shape = shape;
    this.places = namesKind ? 1 + keys : keys;
    this.namesKind = namesKind;
    this.protocol = encoder.protocol();
  }

  @Override
  protected void beginPage() {
    if (namesKind) {
      out.reserve(2 * Encoder.FRAMING_BYTES);
      int from = out.position();
      encoder.array(places);
      encoder.nil(protocol);
      wholeStartBytes = out.position() - from;
    } else if (shape != Shape.SINGLE) {
      encoder.array(places);
    }
  }

  @Override
  protected int putValueStart(int lengthBytes) {
    return encoder.putHeader('$', lengthBytes);
  }

  @Override
  protected void endValue(int from, int to) {
    out.advanceTo(encoder.putLineEnd(to));
  }

  @Override
  protected boolean writeLargeValue(byte[] bytes) {
    encoder.largeBulk(bytes);
    return true;
  }

  @Override
  protected void writeNotFound() {
    encoder.nil(protocol);
  }

  @Override
  protected void writeLeftOut(Target target) {
    if (leftOut == null) {
      leftOut = new LeftOutKeys();
    }
    leftOut.add(target);
    encoder.nil(protocol);
  }

  @Override
  protected boolean writeError(String error) {
    if (shape != Shape.WHOLE) {
      encoder.error(error);
    }
    return shape != Shape.WHOLE;
  }

  @Override
  protected void endPage(Reply reply) {
    if (leftOut != null) {
      String json = leftOut.json();
      reply.replaceStart(
          wholeStartBytes,
          out,
          () -> {
            encoder.array(places);
            encoder.bulk(json);
          });
    }
  }

  @Override
  protected void failPage(String error) {
    if (shape == Shape.IN_PLACE) {
      encoder.errorsInPlace(error, places);
    } else {
      encoder.error(error);
    }
  }
}
