package io.tailblame.server.status;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Who held up the worst pages of one kind, in parts of 1. For the first kind those are the pages
 * near p99, and for another they are the pages that failed or missed its goal.
 *
 * @param kind null for the first kind
 * @param known false if the kind had no pages
 * @param peers 0 for another kind, since servers count its slow pages only by backend
 * @param outside likewise
 */
public record Blame(
    @Nullable String kind,
    boolean known,
    Map<String, Double> backends,
    double peers,
    double outside) {

  static Blame ofFirstKind(FleetStatus fleet) {
    Map<String, Double> backends = new TreeMap<>();
    fleet.backends().forEach((name, backend) -> backends.put(name, backend.blame()));
    return new Blame(
        null, fleet.pagesPerSecond() > 0, backends, fleet.blameOnPeers(), fleet.blameOutside());
  }

  static Blame of(KindStatus kind) {
    return new Blame(kind.name(), true, kind.blame(), 0, 0);
  }

  public double on(String backend) {
    return backends.getOrDefault(backend, 0.0);
  }
}
