package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Wire;
import io.tailblame.lab.check.PolicyWatch;
import io.tailblame.lab.fleet.FleetException;
import io.tailblame.lab.load.PageLoad.Lateness;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a run's pages sent by {@link LoadPost}s in other processes, and judges their outcomes here.
 * One thread calls it; each post is followed on one event loop.
 *
 * <p>Latencies and deadlines are spans of one post's clock. Staleness compares a post's read with a
 * write that was acknowledged here, so each read is put at the latest time that it can have had on
 * this clock. Doubt about the clocks can thus make a read look staler, and never fresher.
 */
public final class RemoteLoad implements Load {
  private static final long ASK_MILLIS = 100;
  private static final long PATIENCE_NANOS = SECONDS.toNanos(30);

  /** Power is cut by hand, so it may be this much early. */
  private static final long ROUGHLY_NANOS = SECONDS.toNanos(3);

  private static final int ASK_BYTES = 32;
  private static final int POSTS_A_THREAD = 16;

  private final Run run;
  private final long plan;
  private final Tally tally;
  private final Network network;
  private final List<Post> posts;
  private final LongAccumulator clockErrorNanos = new LongAccumulator(Math::max, 0);

  /**
   * Starts the posts, which must have been given the same {@link LoadPost.Part#plan}.
   *
   * @param statuses takes what embedded servers say of their policy and shares
   */
  public RemoteLoad(
      Run run,
      long plan,
      List<Address> addresses,
      @Nullable String secret,
      BiConsumer<Integer, PolicyWatch.Status> statuses) {
    this.run = run;
    this.plan = plan;
    this.tally = new Tally(run, statuses);
    this.network =
        new Network(Security.withSecretIfAny(secret), 1 + addresses.size() / POSTS_A_THREAD);
    this.posts = addresses.stream().map(Post::new).toList();
  }

  /**
   * Says that a post has no pages to send from this time on. Its machine may then lose power, which
   * leaves its last moment's outcomes unjudged.
   */
  public void idleFrom(Address address, long elapsedNanos) {
    posts.stream()
        .filter(post -> post.address.equals(address))
        .forEach(post -> post.idleFromNanos = elapsedNanos);
  }

  /** Throws a {@link FleetException} as soon as any outcome may have gone unjudged. */
  @Override
  public Lateness call() throws InterruptedException {
    while (!posts.stream().allMatch(post -> post.ended)) {
      posts.forEach(Post::requireSound);
      MILLISECONDS.sleep(ASK_MILLIS);
    }
    return tally.finish();
  }

  @Override
  public Map<String, Object> figures() {
    return Map.of("clock_error_ms", Math.ceil(clockErrorNanos.get() / 1e5) / 10);
  }

  @Override
  public void close() {
    posts.forEach(post -> post.dialer.close());
    network.close();
  }

  private final class Post implements LinkHandler {
    private final Address address;
    private final EventLoop loop = network.loops().next();
    private final Dialer dialer;
    private final ClockOffset offset = new ClockOffset();
    private @Nullable Link link;
    private WriteLog.Place told = run.writes().end();
    private WriteLog.Place telling = told;
    private long batchNumber;
    private long askedNanos;
    private volatile long heardNanos = Clock.SYSTEM.nanos();
    private volatile String refusal = "";
    private volatile boolean ended;
    private long idleFromNanos = Long.MAX_VALUE;

    Post(Address address) {
      this.address = address;
      this.dialer = network.dial(loop, List.of(address), LoadPost.PROTOCOL, "driver", this);
    }

    void requireSound() {
      boolean silent = !ended && Clock.SYSTEM.nanos() - heardNanos > PATIENCE_NANOS;
      if (silent && run.elapsedNanos() - PATIENCE_NANOS + ROUGHLY_NANOS > idleFromNanos) {
        ended = true;
      } else if (silent || !refusal.isEmpty()) {
        throw new FleetException(
            "the load on %s failed, so the scores are void: %s"
                .formatted(address, silent ? "it does not answer" : refusal));
      }
    }

    @Override
    public void opened(Link opened) {
      link = opened;
      ask(opened);
    }

    private void ask(Link on) {
      if (on.equals(link) && !ended) {
        telling = run.writes().end();
        askedNanos = Clock.SYSTEM.nanos();
        on.send(
            ASK_BYTES,
            out -> {
              out.writeLong(plan).writeLong(run.originNanos());
              out.writeLong(run.elapsedNanos()).writeLong(batchNumber);
              WriteLog.copy(told, telling, out);
            });
      }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // It ends with the thread.
    public void received(Link from, ByteBuf frame) {
      if (!from.equals(link) || !refusal.isEmpty()) {
        return;
      }
      refusal = Wire.readText(frame);
      if (!refusal.isEmpty()) {
        return;
      }
      heardNanos = Clock.SYSTEM.nanos();
      offset.add(askedNanos, frame.readLong(), heardNanos);
      long beganNanos = frame.readLong();
      boolean last = frame.readBoolean();
      if (frame.isReadable()) {
        clockErrorNanos.accumulate(offset.errorSince(beganNanos));
        OutcomeLog.replay(frame, offset.atMostSince(beganNanos), tally);
      }
      told = telling;
      batchNumber++;
      ended = last;
      loop.schedule(() -> ask(from), ASK_MILLIS, MILLISECONDS);
    }
  }
}
