package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Sends all of a run's pages from this process. One thread calls it. */
public final class PageLoad implements Load {
  /** A page that is written this long after its time counts as late. */
  public static final long LATE_NANOS = MILLISECONDS.toNanos(20);

  /** The pages that the load was late in sending. */
  public record Lateness(double scoredShare, long warmupPages) {}

  private final Tally tally;
  private final PageSender sender;

  public PageLoad(Run run, Sidecars sidecars, int threads) {
    this.tally = new Tally(run, (server, status) -> {});
    this.sender =
        new PageSender(new Judge(run.schedule(), tally, tally::reads), sidecars.lanes(), threads);
  }

  @Override
  public Lateness call() throws InterruptedException {
    sender.send(server -> true);
    return tally.finish();
  }

  @Override
  public void close() {
    sender.close();
  }
}
