package io.tailblame.lab.bench;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Identity;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Link.Kind;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Router;
import io.tailblame.lab.load.Run;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.traffic.Seeds;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Plays {@code report_loss} and {@code report_delay}, by standing between servers and controllers
 * if the scenario has either. Policies pass untouched. Any thread may call it; the copying is done
 * on one thread of its own.
 */
final class ReportTap implements Router, AutoCloseable {
  private final Router beyond;
  private final boolean needed;
  private final SplittableRandom random;
  private final Network network = new Network(Security.NONE, 1);
  private volatile @Nullable Run run;

  ReportTap(Scenario scenario, Router beyond) {
    this.beyond = beyond;
    this.random = Seeds.random(scenario.seed(), "report loss", 0);
    this.needed =
        scenario.events().stream()
            .anyMatch(e -> e.effect() == Effect.REPORT_LOSS || e.effect() == Effect.REPORT_DELAY);
    // Each server lists its own inlets. So servers take each other for peers only if they have
    // reached the same controller, and their handshakes end here.
    network.identify(Identity.ofController(List.of()));
  }

  /** Until this is called, every report passes at once. */
  void follow(Run started) {
    run = started;
  }

  @Override
  public InetSocketAddress route(io.tailblame.lab.fleet.Link link, InetSocketAddress target) {
    InetSocketAddress next = beyond.route(link, target);
    Node server = link.from();
    if (!needed || link.kind() != Kind.CONTROL || server == null) {
      return next;
    }
    Inlet inlet = new Inlet(server.index(), new Address(next.getHostString(), next.getPort()));
    return Layout.socket(
        network
            .listen(Address.loopback(0), ControlCodec.PROTOCOL, link.to().toString(), inlet)
            .address());
  }

  private static void send(Link link, byte[] frame) {
    link.send(frame.length, out -> out.writeBytes(frame));
  }

  @Override
  public void close() {
    network.close();
  }

  /** Takes one server's links to one controller. */
  private final class Inlet implements LinkHandler {
    private final int server;
    private final Address controller;
    private final Map<Link, Outlet> outlets = new HashMap<>();

    Inlet(int server, Address controller) {
      this.server = server;
      this.controller = controller;
    }

    @Override
    public void opened(Link link) {
      outlets.put(link, new Outlet(link, controller));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Never cancelled.
    public void received(Link link, ByteBuf frame) {
      Run current = run;
      long delayNanos = 0;
      if (current != null) {
        long nanos = current.elapsedNanos();
        if (random.nextDouble() < current.timeline().reportLoss(server, nanos)) {
          return;
        }
        delayNanos = current.timeline().reportDelayNanos(server, nanos);
      }
      Outlet outlet = requireNonNull(outlets.get(link));
      byte[] report = ByteBufUtil.getBytes(frame);
      network.loops().schedule(() -> outlet.pass(report), delayNanos, NANOSECONDS);
    }

    @Override
    public void closed(Link link) {
      requireNonNull(outlets.remove(link)).dialer.close();
    }
  }

  /** Carries one of those links on to the controller. */
  private final class Outlet implements LinkHandler {
    private final Link server;
    private final Dialer dialer;
    private @Nullable Link controller;

    Outlet(Link server, Address address) {
      this.server = server;
      // Frames pass as they are, so both links must have one format.
      var protocol =
          new Protocol(
              ControlCodec.PROTOCOL.name(), server.format(), ControlCodec.PROTOCOL.maxFrameBytes());
      this.dialer = network.dial(List.of(address), protocol, server.remoteName(), this);
    }

    void pass(byte[] report) {
      if (controller != null) {
        send(controller, report);
      }
    }

    @Override
    public void opened(Link link) {
      controller = link;
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      send(server, ByteBufUtil.getBytes(frame));
    }

    @Override
    public void closed(Link link) {
      server.close();
    }
  }
}
