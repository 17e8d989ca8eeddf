package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs failed links, but only the first few of a crowd, as when a zone is lost. Thread-safe. */
final class LinkWarnings {
  private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);
  private static final int MOST_A_SPELL = 10;
  private static final long SPELL_SECONDS = 10;

  /** The warnings about one protocol's links since an instant. */
  private record Spell(long beganNanos, int count) {}

  private final Map<String, Spell> spells = new HashMap<>();

  void warn(String what, Protocol protocol, Address machine, String reason, long nowNanos) {
    // A peer protocol's name ends with a cell's, and a fleet has dozens of those.
    String family = protocol.name().split("/", 2)[0];
    int count = count(family, nowNanos);
    if (count <= MOST_A_SPELL) {
      LOG.warn("{} {} link to {}: {}", what, protocol.name(), machine, reason);
    } else if (count == MOST_A_SPELL + 1) {
      LOG.warn(
          "More {} links are failing, and are not logged for up to {} s", family, SPELL_SECONDS);
    }
  }

  private synchronized int count(String protocol, long nowNanos) {
    spells.values().removeIf(it -> nowNanos - it.beganNanos() >= SECONDS.toNanos(SPELL_SECONDS));
    return spells
        .merge(
            protocol,
            new Spell(nowNanos, 1),
            (before, unused) -> new Spell(before.beganNanos(), before.count() + 1))
        .count();
  }
}
