package io.tailblame.sources.testkit;

import io.tailblame.time.Tasks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A loopback port that stands for a server's name. When it moves, open connections stay where they
 * were. Any thread may call it.
 */
public final class Forwarder implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicInteger generation = new AtomicInteger();
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile int targetPort;
  private volatile long oneWayNanos;
  private volatile long dialDelayNanos;

  public Forwarder(Child target) throws IOException {
    this(target.port());
  }

  public Forwarder(int targetPort) throws IOException {
    this.targetPort = targetPort;
    inBackground(this::accept);
  }

  public int port() {
    return listener.getLocalPort();
  }

  public void moveTo(Child newTarget) {
    moveTo(newTarget.port());
  }

  public void moveTo(int newPort) {
    targetPort = newPort;
  }

  /** Puts the target this far away. A new connection then takes one round trip more. */
  public void setRoundTrip(Duration roundTrip) {
    oneWayNanos = roundTrip.toNanos() / 2;
  }

  /** Has each new connection wait this much longer, as when logins are slow. */
  public void delayNewConnections(Duration delay) {
    dialDelayNanos = delay.toNanos();
  }

  /** Stops reading from the connections that are open, as when their packets are dropped. */
  public void silenceOpenConnections() {
    generation.incrementAndGet();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket caller = listener.accept();
        inBackground(() -> join(caller));
      } catch (IOException e) {
        // It has been closed.
      }
    }
  }

  private void join(Socket caller) {
    LockSupport.parkNanos(2 * oneWayNanos + dialDelayNanos);
    try (caller;
        Socket callee = new Socket(listener.getInetAddress(), targetPort)) {
      inBackground(() -> copy(callee, caller));
      copy(caller, callee);
    } catch (IOException e) {
      // The target is down, and the caller is cut off.
    }
  }

  private void copy(Socket from, Socket to) {
    try (to) {
      to.setTcpNoDelay(true);
      int born = generation.get();
      byte[] buffer = new byte[8192];
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        if (born != generation.get()) {
          closed.await();
        }
        // What was sent in one go travels together.
        LockSupport.parkNanos(oneWayNanos);
        to.getOutputStream().write(buffer, 0, count);
        if (oneWayNanos > 0) {
          to.getOutputStream()
              .write(from.getInputStream().readNBytes(from.getInputStream().available()));
        }
      }
    } catch (IOException | InterruptedException e) {
      // One side has gone, and now so has the other.
    }
  }

  private static void inBackground(Runnable task) {
    Tasks.daemons("forwarder").newThread(task).start();
  }

  @Override
  public void close() throws IOException {
    closed.countDown();
    listener.close();
  }
}
