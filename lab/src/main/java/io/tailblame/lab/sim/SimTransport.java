package io.tailblame.lab.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Pulse;
import io.tailblame.cluster.link.Transport;
import io.tailblame.lab.sim.SimLink.Party;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One process's timers and links, in virtual time. Only that process's machine may call it. */
final class SimTransport implements Transport {
  /** A real link that is not open is also dialled again about this often. */
  private static final long BEAT_NANOS = MILLISECONDS.toNanos(Pulse.BEAT_MILLIS);

  /** An address on a machine, at which one process after another may listen. */
  static final class Socket {
    private final Host machine;
    private @Nullable Party listener;

    Socket(Host machine) {
      this.machine = machine;
    }

    private void accept(SimLink dialled) {
      Party party = listener;
      if (party != null) {
        party.process().execute(Task.of(party.process(), () -> dialled.acceptAt(party)));
      }
    }
  }

  /** The way from this process to a socket, and a test of whether that way is open at a time. */
  record Way(Socket to, LongPredicate open) {}

  private final Host machine;
  private final Host process;
  private final SplittableRandom random;
  private final Function<Address, Way> ways;
  private final List<SimLink> links = new ArrayList<>();
  private final List<Dialling> diallings = new ArrayList<>();

  SimTransport(Host machine, Host process, SplittableRandom random, Function<Address, Way> ways) {
    this.machine = machine;
    this.process = process;
    this.random = random;
    this.ways = ways;
    machine.schedule(BEAT_NANOS, this::beat);
  }

  /** One timer serves all of a process's links, of which a large fleet has a million. */
  private void beat() {
    links.removeIf(link -> !link.isOpen());
    if (process.isDead()) {
      links.forEach(SimLink::close);
      return;
    }
    if (process.running()) {
      links.forEach(SimLink::beat);
      diallings.forEach(Dialling::check);
    }
    machine.schedule(BEAT_NANOS, this::beat);
  }

  @Override
  public long nanos() {
    return process.nanos();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return process.schedule(delayNanos, task);
  }

  @Override
  public int randomBelow(int bound) {
    return random.nextInt(bound);
  }

  @Override
  public boolean isClosed() {
    return process.isDead();
  }

  @Override
  public Endpoint dial(
      List<Address> addresses, Protocol protocol, String name, LinkHandler handler) {
    Party party = new Party(machine, process, name, handler, links);
    List<Dialling> all =
        addresses.stream()
            .map(address -> new Dialling(party, protocol, ways.apply(address)))
            .toList();
    diallings.addAll(all);
    return () -> all.forEach(Dialling::close);
  }

  @Override
  public Port listen(Address address, Protocol protocol, String name, LinkHandler handler) {
    Socket socket = ways.apply(address).to();
    socket.listener = new Party(machine, process, name, handler, links);
    return new Port() {
      @Override
      public Address address() {
        return address;
      }

      @Override
      public void close() {
        socket.listener = null;
      }
    };
  }

  /** Keeps one link open. */
  private final class Dialling {
    private final Party party;
    private final Protocol protocol;
    private final Way way;
    private SimLink link;
    private long dialledNanos;

    Dialling(Party party, Protocol protocol, Way way) {
      this.party = party;
      this.protocol = protocol;
      this.way = way;
      link = connect();
    }

    private SimLink connect() {
      dialledNanos = nanos();
      SimLink dialled = new SimLink(party, protocol, way.open());
      if (way.open().test(nanos())) {
        machine.send(Task.of(way.to().machine, () -> way.to().accept(dialled)), nanos());
      }
      return dialled;
    }

    private void check() {
      if (!link.isOpen() && nanos() - dialledNanos > BEAT_NANOS / 2) {
        link.close();
        link = connect();
      }
    }

    void close() {
      diallings.remove(this);
      link.close();
    }
  }
}
