package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoopGroup;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** Real sockets and the machine's clock. Timers and dialled links run on {@code loops}. */
record NetworkTransport(Network network, EventLoopGroup loops) implements Transport {
  @Override
  public long nanos() {
    return Clock.SYSTEM.nanos();
  }

  @Override
  public long wokeNanos() {
    return Clock.SYSTEM.wokeNanos();
  }

  @Override
  public long sleptNanos() {
    return Clock.SYSTEM.sleptNanos();
  }

  @Override
  public long wallMillis() {
    return Clock.SYSTEM.wallMillis();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> scheduled = Tasks.schedule(loops, delayNanos, NANOSECONDS, task);
    return () -> scheduled.cancel(false);
  }

  @Override
  public int randomBelow(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  @Override
  public boolean isClosed() {
    return loops.isShuttingDown();
  }

  @Override
  public Endpoint dial(
      List<Address> addresses, Protocol protocol, String name, LinkHandler handler) {
    return network.dial(loops.next(), addresses, protocol, name, handler);
  }

  @Override
  public Port listen(Address address, Protocol protocol, String name, LinkHandler handler) {
    return network.listen(address, protocol, name, handler);
  }
}
