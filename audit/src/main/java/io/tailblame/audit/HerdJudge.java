package io.tailblame.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Herd;
import io.tailblame.audit.History.Pileup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges what reached the backends when many clients missed the same keys. */
final class HerdJudge {
  private HerdJudge() {}

  static void judge(History history, Verdict verdict) {
    for (Pileup pileup : history.pileups) {
      // The database cannot tell servers apart, and both the one asked and the home may fetch.
      if (pileup.queries() > 0) {
        verdict.check(
            Promise.ONE_QUERY, pileup.queries() <= (pileup.pooled() ? 2 : 1), pileup::toString);
      }
    }
    Map<Key, String> firstHomes = new HashMap<>();
    for (Herd herd : history.herds) {
      Map<Key, String> homes = soleFetchers(herd, history);
      // A tenth may have met a home that was silent for a moment.
      verdict.check(
          Promise.CELL_FETCH,
          homes.size() >= 0.9 * herd.keys().size(),
          () ->
              "%d keys of %d were fetched once by %s from %.0f"
                  .formatted(homes.size(), herd.keys().size(), herd.members(), herd.from()));
      if (firstHomes.isEmpty()) {
        firstHomes.putAll(homes);
        continue;
      }
      firstHomes.forEach(
          (key, first) -> {
            String home = homes.get(key);
            if (home != null && herd.members().contains(first)) {
              verdict.check(
                  Promise.HOMES_STAY,
                  home.equals(first),
                  () ->
                      "%s went from %s to %s among %s".formatted(key, first, home, herd.members()));
            }
          });
    }
  }

  /** Every server was asked, the home too, so one that fetched alone is the home. */
  private static Map<Key, String> soleFetchers(Herd herd, History history) {
    Map<Key, List<String>> fetchers =
        history.fetches.stream()
            .filter(fetch -> fetch.arrived() >= herd.from() && fetch.arrived() <= herd.to())
            .collect(groupingBy(Fetch::key, mapping(Fetch::server, toList())));
    Map<Key, String> sole = new HashMap<>();
    for (Key key : herd.keys()) {
      List<String> servers = fetchers.getOrDefault(key, List.of());
      if (servers.size() == 1) {
        sole.put(key, servers.get(0));
      }
    }
    return sole;
  }
}
