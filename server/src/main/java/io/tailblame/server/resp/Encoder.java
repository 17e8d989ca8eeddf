package io.tailblame.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.server.sidecar.ReplyBuffer;

/** Writes the Redis protocol's types into one connection's replies. For its event loop only. */
final class Encoder {
  /** The most that a header and a line's end take. */
  static final int FRAMING_BYTES = 16;

  private static final byte[] NIL_2 = "$-1".getBytes(UTF_8);
  private static final byte[] NIL_3 = "_".getBytes(UTF_8);

  /** An overloaded server gives most of its pages the same error. */
  private static volatile Repeated lastRepeated = new Repeated("");

  private final ReplyBuffer out;
  private int protocol = 2;

  Encoder(ReplyBuffer out) {
    this.out = out;
  }

  int protocol() {
    return protocol;
  }

  void setProtocol(int version) {
    protocol = version;
  }

  void ok() {
    simple("OK");
  }

  void simple(String text) {
    line("+" + text);
  }

  /** Writes an error. It may quote a client or a backend, so it is kept to one line. */
  void error(String text) {
    line(errorLine(text));
  }

  /** Writes a reply in which each of several keys has the same error in its place. */
  void errorsInPlace(String text, int keys) {
    array(keys);
    Repeated error = lastRepeated;
    if (!error.text.equals(text)) {
      error = new Repeated(text);
      lastRepeated = error;
    }
    for (int left = keys; left > 0; left -= Repeated.LINES) {
      out.write(error.lines, error.lines.length / Repeated.LINES * Math.min(left, Repeated.LINES));
    }
  }

  /** An error's line, many times over. */
  private static final class Repeated {
    static final int LINES = 64;

    final String text;
    final byte[] lines;

    Repeated(String text) {
      this.text = text;
      this.lines = (errorLine(text) + "\r\n").repeat(LINES).getBytes(UTF_8);
    }
  }

  private static String errorLine(String text) {
    return "-" + text.replace('\r', ' ').replace('\n', ' ');
  }

  void integer(long number) {
    line(":" + number);
  }

  void nil() {
    nil(protocol);
  }

  void nil(int version) {
    line(version == 2 ? NIL_2 : NIL_3);
  }

  void bulk(String text) {
    bulk(text.getBytes(UTF_8));
  }

  void bulk(byte[] bytes) {
    header('$', bytes.length);
    line(bytes);
  }

  /** Writes a string that stays on the heap until it is sent. */
  void largeBulk(byte[] bytes) {
    header('$', bytes.length);
    out.writeLarge(bytes);
    line("");
  }

  void array(int count) {
    header('*', count);
  }

  /** Begins a message that answers no command. Only RESP3 has them. */
  void push(int count) {
    header('>', count);
  }

  void map(int pairs) {
    header(protocol == 2 ? '*' : '%', protocol == 2 ? 2 * pairs : pairs);
  }

  /** Puts a header at the buffer's position, which must have room, and returns its end. */
  int putHeader(char type, int number) {
    out.view().put(out.position(), (byte) type);
    return putLineEnd(out.putNumber(out.position() + 1, number));
  }

  int putLineEnd(int at) {
    out.view().putShort(at, (short) ('\r' << 8 | '\n'));
    return at + 2;
  }

  private void header(char type, int number) {
    out.reserve(FRAMING_BYTES);
    out.advanceTo(putHeader(type, number));
  }

  private void line(String text) {
    line(text.getBytes(UTF_8));
  }

  private void line(byte[] bytes) {
    out.reserve(bytes.length + 2);
    out.write(bytes);
    out.advanceTo(putLineEnd(out.position()));
  }
}
