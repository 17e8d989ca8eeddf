package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import io.tailblame.server.http.PageQuery.Values;
import io.tailblame.server.sidecar.PageWriter;
import io.tailblame.server.sidecar.Reply;
import io.tailblame.server.sidecar.ReplyBuffer;
import io.tailblame.server.sidecar.Target;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * Writes a page as one JSON document, or as a line for each key. Only a value that has passed the
 * {@link JsonCheck} is put among the JSON as it is.
 */
final class PageJson extends PageWriter {
  private static final int FRAMING_BYTES = 80;
  private static final AsciiString NDJSON = AsciiString.cached("application/x-ndjson");

  /** A multiple of three, so that the pieces need no padding. */
  private static final int BASE64_PIECE_BYTES = 48 << 10;

  private static final byte[] RESULTS = bytes("{\"results\":[");
  private static final byte[] INDEX = bytes("{\"index\":");
  private static final byte[] FOUND = bytes("\"outcome\":\"found\",\"value\":");
  private static final byte[] FOUND_BASE64 = bytes("\"outcome\":\"found\",\"base64\":\"");
  private static final byte[] FOUND_RAW = bytes("\"outcome\":\"found\",\"bytes\":");
  private static final byte[] NOT_JSON = bytes("\"outcome\":\"not_json\",\"base64\":\"");
  private static final byte[] NOT_FOUND = bytes("\"outcome\":\"not_found\"");
  private static final byte[] LEFT_OUT = bytes("\"outcome\":\"left_out\"");
  private static final byte[] QUOTE = bytes("\"");
  private static final byte[] LINE_END = bytes("\n");

  private enum Outcome {
    WHOLE("whole"),
    THIN("thin"),
    FAILED("failed");

    private final String member;

    Outcome(String word) {
      member = "\"page\":\"" + word + "\"}\n";
    }
  }

  private final Response response;
  private final Values values;
  private final boolean lines;
  private Outcome page = Outcome.WHOLE;

  PageJson(ReplyBuffer out, PageQuery query, Response response) {
    super(out, FRAMING_BYTES);
    this.response = response;
    this.values = query.values();
    this.lines = query.streams() || values == Values.RAW;
  }

  @Override
  protected void beginPage() {
    if (lines) {
      response.setContentType(
          values == Values.RAW ? HttpHeaderValues.APPLICATION_OCTET_STREAM : NDJSON);
    } else {
      out.write(RESULTS);
    }
  }

  @Override
  protected int putValueStart(int lengthBytes) {
    return values == Values.RAW
        ? putResultEnd(out.putNumber(putResultStart(FOUND_RAW), lengthBytes))
        : putResultStart(FOUND);
  }

  @Override
  protected void endValue(int from, int to) {
    ByteBuffer view = out.view();
    if (values == Values.RAW) {
      view.put(to, (byte) '\n');
      out.advanceTo(to + 1);
      return;
    }
    JsonCheck.Verdict verdict =
        values == Values.JSON
            ? KnownJson.SHARED.verdict(view, from, to)
            : JsonCheck.Verdict.NOT_JSON;
    if (verdict == JsonCheck.Verdict.NOT_JSON) {
      writeBase64(copy(view, from, to));
    } else if (lines && verdict == JsonCheck.Verdict.SEVERAL_LINES) {
      String value = JsonCheck.onOneLine(new String(copy(view, from, to), UTF_8));
      beginResult(FOUND);
      out.write(bytes(value));
      endResult();
    } else {
      out.advanceTo(putResultEnd(to));
    }
  }

  private static byte[] copy(ByteBuffer view, int from, int to) {
    byte[] value = new byte[to - from];
    view.get(from, value);
    return value;
  }

  @Override
  protected boolean writeLargeValue(byte[] bytes) {
    if (values == Values.RAW) {
      out.reserve(FRAMING_BYTES);
      out.advanceTo(putValueStart(bytes.length));
      out.writeLarge(bytes);
      out.write(LINE_END);
    } else if (values == Values.BASE64) {
      writeBase64(bytes);
    }
    return values != Values.JSON;
  }

  private void writeBase64(byte[] value) {
    beginResult(values == Values.JSON ? NOT_JSON : FOUND_BASE64);
    for (int from = 0; from < value.length; from += BASE64_PIECE_BYTES) {
      int length = Math.min(BASE64_PIECE_BYTES, value.length - from);
      ByteBuffer piece = Base64.getEncoder().encode(ByteBuffer.wrap(value, from, length));
      out.reserve(piece.remaining());
      out.view().put(out.position(), piece, 0, piece.remaining());
      out.advanceTo(out.position() + piece.remaining());
    }
    out.write(QUOTE);
    endResult();
  }

  @Override
  protected void writeNotFound() {
    beginResult(NOT_FOUND);
    endResult();
  }

  @Override
  protected void writeLeftOut(Target target) {
    page = page == Outcome.WHOLE ? Outcome.THIN : page;
    beginResult(LEFT_OUT);
    endResult();
  }

  @Override
  protected boolean writeError(String error) {
    page = Outcome.FAILED;
    beginResult(bytes("\"outcome\":\"failed\"," + Problem.members(error)));
    endResult();
    return true;
  }

  @Override
  protected void endPage(Reply reply) {
    out.write(bytes((lines ? "{" : "],") + page.member));
  }

  @Override
  protected void failPage(String error) {
    HttpResponseStatus status =
        error.startsWith("TIMEOUT")
            ? HttpResponseStatus.GATEWAY_TIMEOUT
            : HttpResponseStatus.SERVICE_UNAVAILABLE;
    response.fail(new Problem(status, error), out);
  }

  private void beginResult(byte[] members) {
    out.reserve(FRAMING_BYTES + members.length);
    out.advanceTo(putResultStart(members));
  }

  private void endResult() {
    out.reserve(2);
    out.advanceTo(putResultEnd(out.position()));
  }

  /** Puts the start of the current key's object at the buffer's position, and returns its end. */
  private int putResultStart(byte[] members) {
    ByteBuffer view = out.view();
    int at = out.position();
    if (lines) {
      view.put(at, INDEX);
      at = out.putNumber(at + INDEX.length, index());
      view.put(at++, (byte) ',');
    } else {
      if (index() > 0) {
        view.put(at++, (byte) ',');
      }
      view.put(at++, (byte) '{');
    }
    view.put(at, members);
    return at + members.length;
  }

  private int putResultEnd(int at) {
    out.view().put(at, (byte) '}');
    if (lines) {
      out.view().put(at + 1, (byte) '\n');
    }
    return lines ? at + 2 : at + 1;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
