package io.tailblame.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Speaks the Redis protocol byte by byte. A reply is read as a string (one character to a byte), a
 * list, or null for nil. Simple strings, errors and numbers keep their type byte.
 */
public final class RawClient implements AutoCloseable {
  public final Socket socket;
  private final InputStream in;

  public RawClient(int port) throws IOException {
    this(new Socket(InetAddress.getLoopbackAddress(), port));
  }

  public RawClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(socket.getInputStream());
  }

  public static String frame(String... words) {
    StringBuilder out = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      out.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return out.toString();
  }

  public Object call(String... words) throws IOException {
    send(frame(words));
    return read();
  }

  public void send(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  public Object read() throws IOException {
    return read(in);
  }

  public boolean atEnd() throws IOException {
    return in.read() < 0;
  }

  public static Object read(InputStream in) throws IOException {
    String line = line(in);
    switch (line.charAt(0)) {
      case '+', '-', ':' -> {
        return line;
      }
      case '_' -> {
        return null;
      }
      case '$' -> {
        int length = Integer.parseInt(line.substring(1));
        String value = length < 0 ? null : new String(in.readNBytes(length), ISO_8859_1);
        if (value != null && !line(in).isEmpty()) {
          throw new IOException("a value is longer than its length");
        }
        return value;
      }
      case '>', '*', '%' -> {
        List<Object> items = new ArrayList<>();
        int count = Integer.parseInt(line.substring(1)) * (line.charAt(0) == '%' ? 2 : 1);
        for (int i = 0; i < count; i++) {
          items.add(read(in));
        }
        return items;
      }
      default -> throw new IOException("not a reply: " + line);
    }
  }

  private static String line(InputStream in) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\r'; next = in.read()) {
      if (next < 0 || next == '\n') {
        throw new EOFException("a line ended early: " + line);
      }
      line.append((char) next);
    }
    if (in.read() != '\n') {
      throw new IOException("a line has half an end: " + line);
    }
    return line.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
