package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Sends all of a run's pages from this process. One thread calls it. */
public final class PageLoad implements Load {
  /** A page that is written this long after its time counts as late. */
  public static final long LATE_NANOS = MILLISECONDS.toNanos(20);

  /** The pages that the load was late in sending. */
  public record Lateness(double scoredShare, long warmupPages) {}

  private final Tally tally;
  private final PageSender sender;

  /** Prepares a load that shows {@code connected} each connection, with its server. */
  public PageLoad(
      Run run,
      List<InetSocketAddress> servers,
      @Nullable String secret,
      int threads,
      ObjIntConsumer<Channel> connected) {
    this.tally = new Tally(run);
    this.sender =
        new PageSender(new Judge(run.schedule(), tally), servers, secret, threads, connected);
  }

  @Override
  public Lateness call() throws InterruptedException {
    sender.send(server -> true);
    return tally.lateness();
  }

  @Override
  public void close() {
    sender.close();
  }
}
