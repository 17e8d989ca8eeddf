package io.tailblame.cluster.peer;

import io.tailblame.cluster.link.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;

/** Passes connections on to a port, and drops their bytes once it is cut. */
final class Tunnel implements AutoCloseable {
  private static final int BULK_BYTES = 5000;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  final Address target;
  final LongAdder bytes = new LongAdder();
  final LongAdder closed = new LongAdder();
  volatile boolean cut;

  /** Bytes wait in the tunnel until this completes. */
  volatile CompletableFuture<Void> flowing = CompletableFuture.completedFuture(null);

  /** A connection stalls at its first large read, until this completes. */
  volatile CompletableFuture<Void> bulkFlowing = CompletableFuture.completedFuture(null);

  Tunnel() throws IOException {
    this(freeAddress());
  }

  Tunnel(Address target) throws IOException {
    this.target = target;
    threads.execute(() -> accept(target.port()));
  }

  private static Address freeAddress() throws IOException {
    try (ServerSocket free = new ServerSocket(0)) {
      return Address.loopback(free.getLocalPort());
    }
  }

  Address address() {
    return Address.loopback(listener.getLocalPort());
  }

  private void accept(int port) {
    try {
      while (true) {
        Socket near = listener.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
        threads.execute(() -> copy(near, far));
        threads.execute(() -> copy(far, near));
      }
    } catch (IOException ignored) {
      // It was closed.
    }
  }

  private void copy(Socket from, Socket to) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[64 << 10];
      for (int read; (read = from.getInputStream().read(bytes)) >= 0; ) {
        this.bytes.add(read);
        flowing.join();
        if (read > BULK_BYTES) {
          bulkFlowing.join();
        }
        to.getOutputStream().write(bytes, 0, cut ? 0 : read);
      }
    } catch (IOException ignored) {
      // One end has gone.
    }
    closed.increment();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdown();
  }
}
