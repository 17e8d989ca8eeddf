package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.Listener;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Wire;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.time.Clock;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends one machine's part of a scenario's pages, once, for a {@link RemoteLoad}. Any thread may
 * close it; the rest runs on its link's thread.
 *
 * <p>What it sends follows from its own scenario file and flags. All that it is told is how far the
 * run has come. It verifies each value, and leaves the rest of the judging to the driver, which
 * knows the writes. A batch of outcomes is kept until the next is asked for, so a broken link loses
 * none.
 *
 * <pre>
 * ask      plan, the driver's origin, nanos since then, number of the batch
 * answer   why the run is void; or "", its clock now and as the batch began, is it the last, batch
 * </pre>
 */
public final class LoadPost implements AutoCloseable {
  static final Protocol PROTOCOL = new Protocol("page load", 1, OutcomeLog.MAX_BYTES + (1 << 16));

  /** Until this long before the start, it waits for asks that were delayed less on their way. */
  private static final long PREPARE_NANOS = MILLISECONDS.toNanos(500);

  /**
   * One machine's part of the load.
   *
   * @param plan a digest of the scenario and the layout, which the driver's must equal
   * @param own the servers whose pages it sends
   */
  public record Part(
      Scenario scenario,
      long plan,
      List<InetSocketAddress> servers,
      IntPredicate own,
      int threads) {}

  private final Part part;
  private final Timeline timeline;
  private final @Nullable String secret;
  private final Network network;
  private final Listener listener;
  private final OutcomeLog log = new OutcomeLog();
  private final ExecutorService thread = Executors.newSingleThreadExecutor();

  private @Nullable Long driver;
  private long originNanos = Long.MAX_VALUE;
  private @Nullable Future<?> sending;
  private volatile boolean finished;
  private long batchNumber = -1;
  private byte[] batch = {};
  private boolean lastBatch;
  private long batchBeganNanos;
  private long batchEndedNanos;

  public LoadPost(Part part, Address address, @Nullable String secret) {
    this.part = part;
    this.timeline = new Timeline(part.scenario());
    this.secret = secret;
    this.network = new Network(Security.withSecretIfAny(secret), 1);
    this.listener = network.listen(address, PROTOCOL, "load", this::asked);
  }

  private void asked(Link link, ByteBuf frame) {
    String refusal = follow(frame.readLong(), frame.readLong(), frame.readLong(), frame.readLong());
    link.send(
        batch.length + Wire.MAX_TEXT_BYTES,
        out -> {
          Wire.writeText(out, refusal);
          out.writeLong(Clock.SYSTEM.nanos()).writeLong(batchBeganNanos);
          out.writeBoolean(lastBatch).writeBytes(batch);
        });
  }

  /** Readies the batch that was asked for, and returns "" or why the run is void. */
  private String follow(long plan, long asker, long elapsedNanos, long wanted) {
    long nanos = Clock.SYSTEM.nanos();
    if (plan != part.plan()) {
      return "it was given another scenario or other flags";
    }
    if (driver == null && wanted == 0) {
      driver = asker;
      batchEndedNanos = nanos;
    }
    if (driver == null || driver != asker) {
      return "it was restarted, or has been used by another run; start every machine afresh";
    }
    originNanos = Math.min(originNanos, nanos - elapsedNanos);
    if (sending == null && nanos - originNanos >= -PREPARE_NANOS) {
      Schedule schedule = new Schedule(part.scenario(), timeline, originNanos);
      sending = thread.submit(() -> send(schedule));
    }
    if (wanted > batchNumber) {
      batchNumber = wanted;
      batchBeganNanos = batchEndedNanos;
      batchEndedNanos = nanos;
      lastBatch = finished;
      batch = log.take();
    }
    boolean failed = sending != null && sending.isDone() && !finished;
    return failed || log.overflowed() ? "it lost track of some pages" : "";
  }

  private Void send(Schedule schedule) throws InterruptedException {
    try (PageSender sender =
        new PageSender(
            new Judge(schedule, log),
            part.servers(),
            secret,
            part.threads(),
            (channel, server) -> {})) {
      sender.send(part.own());
    }
    finished = true;
    return null;
  }

  /** Returns where it listens. */
  public Address address() {
    return listener.address();
  }

  @Override
  public void close() {
    listener.close();
    network.close();
    thread.shutdownNow();
  }
}
