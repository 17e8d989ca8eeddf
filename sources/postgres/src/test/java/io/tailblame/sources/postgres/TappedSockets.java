package io.tailblame.sources.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import javax.net.SocketFactory;

/** Sockets for the driver that let a test act at each point where a process could be paused. */
public final class TappedSockets extends SocketFactory {
  private static final Map<String, Tap> TAPS = new ConcurrentHashMap<>();

  /** What to run on the driver's thread. */
  static final class Tap implements AutoCloseable {
    volatile Runnable beforeWrite = () -> {};

    /** Is given the bytes that its socket has read so far. */
    volatile LongConsumer beforeRead = bytes -> {};

    private volatile long stallAfterBytes = Long.MAX_VALUE;
    private final AtomicLong stallMillis = new AtomicLong();

    private final Set<Socket> streaming = ConcurrentHashMap.newKeySet();
    private final Set<Socket> cut = ConcurrentHashMap.newKeySet();

    private final String name = UUID.randomUUID().toString();

    Tap() {
      TAPS.put(name, this);
    }

    /** Holds up, once, what follows this many bytes of any one socket, as a network would. */
    void stallAfter(long bytes, long millis) {
      stallMillis.set(millis);
      stallAfterBytes = bytes;
    }

    /** Drops all that the replication streams which are open now send or would receive. */
    void cutReplication() {
      cut.addAll(streaming);
    }

    boolean hasStalled() {
      return stallMillis.get() == 0;
    }

    private void stallIfDue(long bytesRead, int timeoutMillis) throws IOException {
      long left = stallMillis.get();
      if (bytesRead >= stallAfterBytes && left > 0) {
        long millis = timeoutMillis == 0 ? left : Math.min(timeoutMillis, left);
        try {
          Thread.sleep(millis);
        } catch (InterruptedException e) {
          throw new InterruptedIOException();
        }
        if (stallMillis.addAndGet(-millis) > 0) {
          throw new SocketTimeoutException();
        }
      }
    }

    String urlOptions() {
      return "socketFactory=" + TappedSockets.class.getName() + "&socketFactoryArg=" + name;
    }

    @Override
    public void close() {
      TAPS.remove(name);
    }
  }

  private final Tap tap;

  public TappedSockets(String name) {
    tap = TAPS.get(name);
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      private final Socket self = this;
      private long bytesRead;

      @Override
      public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            if (tap.cut.contains(self)) {
              LockSupport.parkNanos(getSoTimeout() * 1_000_000L);
              throw new SocketTimeoutException();
            }
            tap.beforeRead.accept(bytesRead);
            tap.stallIfDue(bytesRead, getSoTimeout());
            int count = in.read(bytes, offset, length);
            bytesRead += count;
            return count;
          }
        };
      }

      @Override
      public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            tap.beforeWrite.run();
            if (new String(bytes, offset, length, ISO_8859_1).contains("START_REPLICATION")) {
              tap.streaming.add(self);
            }
            if (!tap.cut.contains(self)) {
              out.write(bytes, offset, length);
            }
          }
        };
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw new UnsupportedOperationException();
  }
}
