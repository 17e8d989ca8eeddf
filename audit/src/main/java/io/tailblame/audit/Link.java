package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A proxy on loopback that shows its bytes to a tap. A cut is silent: bytes are held, as a network
 * that drops packets would hold them, and arrive late if the connection outlives it.
 */
public final class Link {
  record Cut(boolean requests, boolean replies) {}

  /** Is shown what one connection carries, each way by one thread. */
  record Taps(Consumer<String> requests, Consumer<String> replies) {}

  private interface Barrier {
    void pass(String bytes) throws InterruptedException;
  }

  public final String name;

  private final List<Cut> cuts = new ArrayList<>();
  private final ServerSocket listener;
  private final LongAdder bytes = new LongAdder();
  private final AtomicInteger opened = new AtomicInteger();
  private final AtomicInteger closed = new AtomicInteger();
  private volatile @Nullable Predicate<String> trap;

  public Link(String name, int targetPort, Consumer<String> tap) throws IOException {
    this(name, targetPort, () -> new Taps(tap, tap));
  }

  /** Each connection gets taps of its own. */
  Link(String name, int targetPort, Supplier<Taps> taps) throws IOException {
    this(name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), () -> targetPort, taps);
  }

  public Link(String name, InetSocketAddress at, IntSupplier targetPort, Consumer<String> tap)
      throws IOException {
    this(name, at, targetPort, () -> new Taps(tap, tap));
  }

  private Link(String name, InetSocketAddress at, IntSupplier targetPort, Supplier<Taps> taps)
      throws IOException {
    this.name = name;
    listener = new ServerSocket(at.getPort(), 256, at.getAddress());
    Threads.start(
        () -> {
          while (true) {
            Socket near = listener.accept();
            try {
              Socket far = new Socket(InetAddress.getLoopbackAddress(), targetPort.getAsInt());
              opened.incrementAndGet();
              Taps tap = taps.get();
              var trapped = new AtomicReference<Predicate<String>>();
              Threads.start(
                  () -> {
                    pump(near, far, request -> admitRequest(request, trapped), tap.requests());
                    closed.incrementAndGet();
                  });
              Threads.start(() -> pump(far, near, reply -> admitReply(trapped), tap.replies()));
            } catch (IOException targetIsDead) {
              near.close();
            }
          }
        });
  }

  public String address() {
    return "127.0.0.1:" + port();
  }

  public int port() {
    return listener.getLocalPort();
  }

  /** How many it has carried, both ways. */
  public long bytes() {
    return bytes.sum();
  }

  /** How many connections go through it now. */
  public int open() {
    return opened.get() - closed.get();
  }

  /** How many have ended, of those that reached a listener. */
  public int closed() {
    return closed.get();
  }

  public synchronized void cut(Cut cut) {
    cuts.add(cut);
  }

  public synchronized void heal(Cut cut) {
    cuts.remove(cut);
    notifyAll();
  }

  /** Holds the replies on each connection that carries such a request, until {@link #release}. */
  public void holdRepliesTo(Predicate<String> requests) {
    trap = requests;
  }

  public synchronized void release() {
    trap = null;
    notifyAll();
  }

  private void admitRequest(String request, AtomicReference<Predicate<String>> trapped)
      throws InterruptedException {
    awaitPassage(Cut::requests);
    Predicate<String> current = trap;
    if (current != null && current.test(request)) {
      trapped.set(current);
    }
  }

  private synchronized void admitReply(AtomicReference<Predicate<String>> trapped)
      throws InterruptedException {
    while (trap != null && trap == trapped.get()) {
      wait();
    }
    awaitPassage(Cut::replies);
  }

  /** Thousands of abandoned connections may wait here, and polling would take every core. */
  private synchronized void awaitPassage(Predicate<Cut> stops) throws InterruptedException {
    while (cuts.stream().anyMatch(stops)) {
      wait();
    }
  }

  private void pump(Socket from, Socket to, Barrier barrier, Consumer<String> tap)
      throws InterruptedException {
    byte[] buffer = new byte[64 * 1024];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      while (true) {
        int length = from.getInputStream().read(buffer);
        String text = new String(buffer, 0, Math.max(0, length), ISO_8859_1);
        barrier.pass(text);
        if (length < 0) {
          return;
        }
        to.getOutputStream().write(buffer, 0, length);
        bytes.add(length);
        tap.accept(text);
      }
    } catch (IOException expected) {
      // One end was killed or gave up, and closing both tells the other.
    }
  }
}
