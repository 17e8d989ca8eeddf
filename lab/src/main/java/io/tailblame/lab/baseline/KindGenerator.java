package io.tailblame.lab.baseline;

import io.tailblame.lab.traffic.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Makes up the kinds of page of a generated scenario, from its own stream of chance. Products are
 * the first kind. Checkouts matter more, and may read afresh. Most scenarios also have a crawler,
 * which matters less and asks for every key alike.
 */
final class KindGenerator {
  private final SplittableRandom random;
  private final List<String> backends;
  private final List<String> checkoutBackends;

  /** The backends that products and the crawler read. Sometimes only checkouts read the last. */
  private final List<String> browsedBackends;

  private final int checkoutsPerMille;
  private final int crawlsPerMille;
  private final boolean fresh;

  /** Takes at least four backends. */
  KindGenerator(long seed, List<String> backends) {
    random = Seeds.random(seed, "kinds", 0);
    this.backends = backends;
    checkoutBackends = backends.subList(backends.size() - random.nextInt(1, 4), backends.size());
    browsedBackends = backends.subList(0, backends.size() - (random.nextInt(3) == 0 ? 1 : 0));
    checkoutsPerMille = 1 << random.nextInt(8);
    crawlsPerMille = random.nextInt(3) == 0 ? 0 : random.nextInt(10, 150);
    fresh = random.nextInt(3) > 0;
  }

  /** Returns the part of a backend's lookups that these kinds turn into misses, in any cache. */
  double freshPart(String backend) {
    return fresh && checkoutBackends.contains(backend) ? checkoutsPerMille / 1000.0 : 0;
  }

  /** Returns the part of all pages that ask for every key alike. */
  double crawledPart() {
    return crawlsPerMille / 1000.0;
  }

  /** Returns the kinds, each as the inside of a YAML mapping. */
  List<String> kinds(int goalMs) {
    String optional =
        random.nextInt(3) == 0
            ? text(", optional: {%s: %dms}", backends.get(random.nextInt(3)), goalMs / 2)
            : "";
    List<String> kinds = new ArrayList<>();
    kinds.add(
        text(
            "name: product, share: %.3f, priority: 1, backends: %s%s",
            (1000 - checkoutsPerMille - crawlsPerMille) / 1000.0, browsedBackends, optional));
    kinds.add(
        text(
            "name: checkout, share: %.3f, priority: 2, backends: %s, goal: %dms, fresh: %b",
            checkoutsPerMille / 1000.0,
            checkoutBackends,
            (int) (goalMs * random.nextDouble(0.7, 2)),
            fresh));
    if (crawlsPerMille > 0) {
      kinds.add(
          text(
              "name: crawler, share: %.3f, backends: %s, goal: %dms, zipf: 0",
              crawledPart(), browsedBackends, 3 * goalMs));
    }
    return kinds;
  }

  private static String text(String format, Object... arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }
}
