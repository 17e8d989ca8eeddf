package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Network;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.lab.traffic.Visit;

/** One event loop's way to the servers. Only that loop calls it. */
interface Lane {
  /** How long past its deadline a page is waited for. */
  long GIVE_UP_NANOS = SECONDS.toNanos(3);

  /** Makes the lane of one loop. */
  @FunctionalInterface
  interface Opener {
    /** Returns a lane that runs {@code pageEnded} once for each page, when it has been scored. */
    Lane open(Network network, EventLoop loop, Judge judge, Runnable pageEnded);
  }

  /** Returns whose page a visit is now. */
  default int serverOf(Visit visit) {
    return visit.server();
  }

  void send(PageRequest page);
}
