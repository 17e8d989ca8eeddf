package io.tailblame.lab.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tailblame.data.Key;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.scenario.Timeline;
import java.util.SplittableRandom;

/**
 * One backend's keys and the sizes of their values. Any thread may call it.
 *
 * <p>A key is a number, its id, written in decimal: {@code 17} to the backend, {@code reviews:17}
 * to a client. At first a rank stands for the id that equals it. Once the backend's n-th {@code
 * new_keys} spell has picked a rank, it stands for {@code rank + n * keys}.
 */
public final class Keyspace {
  /** What {@link #parse} returns for a key that is not a number. */
  public static final long NOT_AN_ID = -1;

  private static final int MAX_DIGITS = 18;

  private final BackendSpec spec;
  private final Spell[] renewals;
  private final long salt;

  public Keyspace(Scenario scenario, Timeline timeline, int backend) {
    spec = scenario.backends().get(backend);
    renewals = timeline.spells(Effect.NEW_KEYS, backend).toArray(Spell[]::new);
    salt = Seeds.derive(0, spec.name(), 0);
  }

  /** Returns the id that a rank, from 1 to {@code keys}, stands for at a time. */
  public long idOf(long rank, long nanos) {
    for (int n = renewals.length; n > 0; n--) {
      Spell renewal = renewals[n - 1];
      if (renewal.startNanos() <= nanos
          && Seeds.fraction(salt + n, rank) < renewal.event().amount()) {
        return rank + n * spec.keys();
      }
    }
    return rank;
  }

  /** Returns the highest id that traffic can ask for. The lowest is 1. */
  public long maxId() {
    return spec.keys() * (renewals.length + 1);
  }

  /** Returns the size of a key's value: at least 1, and the same for every version and seed. */
  public int sizeBytes(long id) {
    double normal = new SplittableRandom(salt ^ id).nextGaussian();
    long size = Math.round(spec.valueBytes() * Math.exp(spec.valueSigma() * normal));
    return (int) Math.max(1, Math.min(size, BackendSpec.MAX_VALUE_BYTES));
  }

  /** Returns the key, within its backend, that has this id. */
  public static Key key(long id) {
    return Key.wrap(Long.toString(id).getBytes(US_ASCII));
  }

  /** Returns the id of a key within its backend, or {@link #NOT_AN_ID}. Zeros may lead it. */
  public static long parse(Key key) {
    long id = 0;
    int digits = 0;
    for (int i = 0; i < key.length(); i++) {
      int digit = key.array()[key.offset() + i] - '0';
      if (digit < 0 || digit > 9 || (id != 0 && ++digits == MAX_DIGITS)) {
        return NOT_AN_ID;
      }
      id = id * 10 + digit;
    }
    return key.length() == 0 ? NOT_AN_ID : id;
  }
}
