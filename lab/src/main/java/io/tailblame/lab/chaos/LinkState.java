package io.tailblame.lab.chaos;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.tailblame.lab.fleet.Node;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with one link, and the connections that suffer it. A connection's own event loop
 * adds it, and some other thread impairs and heals.
 */
final class LinkState {
  /** Its {@code luck} decides whether an impairment of some share of connections hits it. */
  private record Connection(
      EventLoop loop, Pipe out, Pipe back, double luck, @Nullable Node dialler) {}

  private final Random random;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final List<Impairment> impairments = new CopyOnWriteArrayList<>();

  LinkState(long seed) {
    random = new Random(seed);
  }

  /** Adds a connection, and returns what to run when it is gone. */
  Runnable add(EventLoop loop, Pipe out, Pipe back, @Nullable Node dialler) {
    Connection connection = new Connection(loop, out, back, random.nextDouble(), dialler);
    connections.add(connection);
    update(connection);
    return () -> connections.remove(connection);
  }

  void impair(Impairment impairment) {
    impairments.add(impairment);
    updateAll();
  }

  void heal(Impairment impairment) {
    impairments.remove(impairment);
    updateAll();
  }

  private void updateAll() {
    connections.stream()
        .map(connection -> connection.loop().submit(() -> update(connection)))
        .toList()
        .forEach(Future::syncUninterruptibly);
  }

  private void update(Connection connection) {
    List<Impairment> own =
        impairments.stream()
            .filter(each -> each.hits(connection.luck(), connection.dialler()))
            .toList();
    connection.out().impair(own);
    connection.back().impair(own);
  }
}
