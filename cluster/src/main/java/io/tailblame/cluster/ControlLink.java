package io.tailblame.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.tailblame.attribution.Measurements;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.Directive;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.Reporter;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.engine.Engine;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's links to every controller, around a {@link Reporter}. It works on one event loop, and
 * any other thread may call it.
 */
final class ControlLink implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlLink.class);

  private final EventLoop loop;
  private final Engine engine;
  private final PolicyKeeper keeper;
  private final Reporter reporter;
  private final Consumer<Directive> directives;
  private final List<Link> links = new CopyOnWriteArrayList<>();
  private final Dialer dialer;
  private boolean left;

  ControlLink(
      Network network,
      List<Address> controllers,
      ServerId self,
      Engine engine,
      PolicyKeeper keeper,
      Consumer<Directive> directives) {
    this.loop = network.loops().next();
    this.engine = engine;
    this.keeper = keeper;
    this.reporter = new Reporter(self);
    this.directives = directives;
    this.dialer =
        network.dial(loop, controllers, ControlCodec.PROTOCOL, self.name(), new Handler());
    loop.execute(this::keepReporting);
  }

  List<String> controllers() {
    return links.stream().map(Link::remoteName).sorted().toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It ends by itself on leaving.
  private void keepReporting() {
    if (!left) {
      loop.schedule(this::keepReporting, reporter.reportEveryNanos(), NANOSECONDS);
      report();
    }
  }

  private void report() {
    try {
      if (!links.isEmpty() && !left) {
        PolicyKeeper.Applied last = keeper.last();
        reporter.applied(last.version(), last.nanos());
        Measurements measurements = engine.measure();
        send(reporter.report(engine.policy(), measurements, Clock.SYSTEM.nanos()));
      }
    } catch (RuntimeException e) {
      LOG.error("A report failed", e);
    }
  }

  private void send(Report report) {
    ByteBuf encoded = Unpooled.buffer();
    ControlCodec.writeReport(encoded, report);
    byte[] bytes = ByteBufUtil.getBytes(encoded);
    links.forEach(link -> link.send(bytes.length, out -> out.writeBytes(bytes)));
  }

  /** Tells the controllers that this server is leaving, so that they do not count it as unheard. */
  @Override
  public void close() {
    if (!loop.isShuttingDown()) {
      loop.submit(this::leave).awaitUninterruptibly();
    }
    dialer.close();
  }

  private void leave() {
    left = true;
    send(reporter.lastReport(engine.policy(), engine.measure(), Clock.SYSTEM.nanos()));
  }

  private final class Handler implements LinkHandler {
    @Override
    public void opened(Link link) {
      LOG.info("Reporting to controller {}", link.remoteName());
      links.add(link);
      report();
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      Directive directive = ControlCodec.readDirective(frame);
      reporter.receive(directive, Clock.SYSTEM.nanos());
      directives.accept(directive);
    }

    @Override
    public void closed(Link link) {
      links.remove(link);
      reporter.lost(link.remoteName());
    }
  }
}
