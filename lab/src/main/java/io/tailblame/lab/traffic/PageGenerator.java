package io.tailblame.lab.traffic;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Pages;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Makes a scenario's pages, in order of arrival. For one thread at a time.
 *
 * <p>Poisson processes add up, so traffic can be split among threads or processes: each takes one
 * part, which has its own stream of randomness and its share of the rate.
 */
public final class PageGenerator implements Workload {
  private final Timeline timeline;
  private final SplittableRandom random;
  private final Arrivals arrivals;
  private final Router router;
  private final Zipf products;
  private final BackendSpec[] specs;
  private final Zipf[] ranks;
  private final Keyspace[] keyspaces;
  private int[] backends = new int[64];
  private long[] ids = new long[64];
  private int lookups;

  /** Makes the part numbered {@code part}, from 0, of {@code parts}. */
  public PageGenerator(Scenario scenario, Timeline timeline, int part, int parts) {
    this.timeline = timeline;
    Pages pages = scenario.pages();
    random = Seeds.random(scenario.seed(), "pages", part);
    arrivals =
        new Arrivals(
            nanos -> pages.perSecondAt(nanos) / parts,
            pages.peakPerSecond() / parts,
            scenario.endNanos(),
            random);
    router = new Router(scenario, timeline);
    products = new Zipf(pages.products(), pages.productZipf());
    specs = scenario.backends().toArray(BackendSpec[]::new);
    ranks = new Zipf[specs.length];
    Arrays.setAll(ranks, backend -> new Zipf(specs[backend].keys(), specs[backend].zipf()));
    keyspaces = new Keyspace[specs.length];
    Arrays.setAll(keyspaces, backend -> new Keyspace(scenario, timeline, backend));
  }

  @Override
  public int sizeBytes(int backend, long id) {
    return keyspaces[backend].sizeBytes(id);
  }

  @Override
  public @Nullable PageRequest next() {
    long nanos = arrivals.next();
    if (nanos == Arrivals.ENDED) {
      return null;
    }
    long product = products.draw(random);
    drawLookups(product, nanos, random);
    return page(nanos, router.route(product, nanos, random));
  }

  /**
   * Returns the next visit, or null at the end. A visit costs far less than its page, so each of
   * many senders can afford to pick its own from the whole stream. Use this or {@link #next()}:
   * their pages are alike, but not the same.
   */
  public @Nullable Visit nextVisit() {
    long nanos = arrivals.next();
    if (nanos == Arrivals.ENDED) {
      return null;
    }
    long product = products.draw(random);
    return new Visit(nanos, router.route(product, nanos, random), product, random.nextLong());
  }

  /** Returns a visit's page, whose lookups are the same whoever asks. */
  public PageRequest pageOf(Visit visit, int server) {
    drawLookups(visit.product(), visit.arrivalNanos(), new SplittableRandom(visit.seed()));
    return page(visit.arrivalNanos(), server);
  }

  private PageRequest page(long nanos, int server) {
    return new PageRequest(
        nanos, server, Arrays.copyOf(backends, lookups), Arrays.copyOf(ids, lookups));
  }

  private void drawLookups(long product, long nanos, SplittableRandom dice) {
    lookups = 0;
    for (int backend = 0; backend < specs.length; backend++) {
      if (dice.nextDouble() < specs[backend].onPages()) {
        addLookups(backend, product, nanos, dice);
      }
    }
  }

  private void addLookups(int backend, long product, long nanos, SplittableRandom dice) {
    BackendSpec spec = specs[backend];
    int count = (int) (spec.lookups() * timeline.traffic(backend, nanos) + dice.nextDouble());
    if (lookups + count > ids.length) {
      backends = Arrays.copyOf(backends, 2 * (lookups + count));
      ids = Arrays.copyOf(ids, backends.length);
    }
    for (int i = 0; i < count; i++) {
      long rank =
          i == 0 && spec.byProduct() ? (product - 1) % spec.keys() + 1 : ranks[backend].draw(dice);
      backends[lookups] = backend;
      ids[lookups++] = keyspaces[backend].idOf(rank, nanos);
    }
  }
}
