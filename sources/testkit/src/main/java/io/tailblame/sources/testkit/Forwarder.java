package io.tailblame.sources.testkit;

import io.tailblame.time.Tasks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * A loopback port that stands for a server's name. When it moves, open connections stay where they
 * were. Any thread may call it.
 */
public final class Forwarder implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private volatile Child target;

  public Forwarder(Child target) throws IOException {
    this.target = target;
    inBackground(this::accept);
  }

  public int port() {
    return listener.getLocalPort();
  }

  public void moveTo(Child newTarget) {
    target = newTarget;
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
    try (caller;
        Socket callee = new Socket(listener.getInetAddress(), target.port())) {
      inBackground(() -> copy(callee, caller));
      copy(caller, callee);
    } catch (IOException e) {
      // The target is down, and the caller is cut off.
    }
  }

  private static void copy(Socket from, Socket to) {
    try (to) {
      to.setTcpNoDelay(true);
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException e) {
      // One side has gone, and now so has the other.
    }
  }

  private static void inBackground(Runnable task) {
    Tasks.daemons("forwarder").newThread(task).start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
