package io.tailblame.lab.traffic;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Picks the server for a page. Any thread may call it. */
public final class Router {
  private final Scenario scenario;
  private final Timeline timeline;
  private final Zipf byChance;

  public Router(Scenario scenario, Timeline timeline) {
    this.scenario = scenario;
    this.timeline = timeline;
    byChance = new Zipf(scenario.servers(), scenario.pages().serverSkew());
  }

  /** Returns a server that is up, unless none is. */
  public int route(long product, long nanos, RandomGenerator random) {
    boolean byProduct = scenario.pages().routeByProduct();
    int server =
        byProduct
            ? (int) (Seeds.fraction(1, product) * scenario.servers())
            : (int) byChance.draw(random) - 1;
    if (!timeline.serverDown(server, nanos)) {
      return server;
    }
    int[] up =
        IntStream.range(0, scenario.servers())
            .filter(other -> !timeline.serverDown(other, nanos))
            .toArray();
    double choice = byProduct ? Seeds.fraction(2, product) : random.nextDouble();
    return up.length == 0 ? server : up[(int) (choice * up.length)];
  }
}
