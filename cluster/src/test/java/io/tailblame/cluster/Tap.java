package io.tailblame.cluster;

import io.tailblame.cluster.link.Address;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A TCP proxy that records what passes, and can swallow it without closing anything. */
public final class Tap implements AutoCloseable {
  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ByteArrayOutputStream up = new ByteArrayOutputStream();
  private final ByteArrayOutputStream down = new ByteArrayOutputStream();
  private volatile boolean cut;

  public Tap(Address target) throws IOException {
    start(
        () -> {
          while (true) {
            Socket from = port.accept();
            sockets.add(from);
            Socket to = new Socket(target.host(), target.port());
            sockets.add(to);
            start(() -> copy(from, to, up));
            start(() -> copy(to, from, down));
          }
        });
  }

  public Address address() {
    return Address.loopback(port.getLocalPort());
  }

  /** A connection that loses a byte stays silent for good, as after a NAT forgets it. */
  public void cut(boolean on) {
    cut = on;
  }

  public byte[] fromDialler() {
    return up.toByteArray();
  }

  public byte[] fromListener() {
    return down.toByteArray();
  }

  private void copy(Socket from, Socket to, ByteArrayOutputStream record) throws IOException {
    byte[] buffer = new byte[8192];
    boolean lost = false;
    for (int n; (n = from.getInputStream().read(buffer)) > 0; ) {
      lost |= cut;
      if (!lost) {
        record.write(buffer, 0, n);
        to.getOutputStream().write(buffer, 0, n);
      }
    }
    if (!lost && !cut) {
      to.shutdownOutput();
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void start(Work work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // The test is over, or one end hung up.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    port.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
