package io.tailblame.lab.micro;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntToDoubleFunction;
import java.util.stream.LongStream;

/** Keeps exactly the keys of highest priority, which may only rise, with no memory overhead. */
final class Ranked implements Rule {
  private record Queued(int key, double priority) {}

  private final PriorityQueue<Queued> queue =
      new PriorityQueue<>(Comparator.comparingDouble(Queued::priority));
  private final IntToDoubleFunction priorityOnUse;
  private final int[] sizesBytes;
  private final boolean[] held;
  private final double[] priorities;
  private long freeBytes;

  private Ranked(long capacityBytes, Requests requests, IntToDoubleFunction priorityOnUse) {
    this.priorityOnUse = priorityOnUse;
    sizesBytes = requests.sizesBytes;
    held = new boolean[sizesBytes.length];
    priorities = new double[sizesBytes.length];
    freeBytes = capacityBytes;
  }

  /** Counts every key's uses for ever, halving them each time so many capacities are missed. */
  static Rule countPerByte(long capacityBytes, Requests requests, double halfLifeCapacities) {
    double[] logCounts = new double[requests.sizesBytes.length];
    double[] now = {100};
    Rule rule =
        new Ranked(
            capacityBytes,
            requests,
            key -> {
              logCounts[key] = now[0] + Math.log1p(Math.exp(logCounts[key] - now[0]));
              return logCounts[key] - Math.log(requests.sizesBytes[key]);
            });
    return key -> {
      boolean hit = rule.hits(key);
      now[0] +=
          hit ? 0 : Math.log(2) * requests.sizesBytes[key] / capacityBytes / halfLifeCapacities;
      return hit;
    };
  }

  /** Is told each key's true chance of being asked for, events aside. */
  static Rule informed(long capacityBytes, Requests requests, Scenario scenario) {
    double[] sums =
        scenario.backends().stream().mapToDouble(b -> sum(b.keys(), b.zipf())).toArray();
    long products = scenario.pages().products();
    double productZipf = scenario.pages().productZipf();
    double productSum = sum(products, productZipf);
    double[] priorities = new double[requests.sizesBytes.length];
    for (int key = 0; key < priorities.length; key++) {
      BackendSpec spec = scenario.backends().get(requests.backend(key));
      long rank = (requests.id(key) - 1) % spec.keys() + 1;
      int draws = spec.lookups() - (spec.byProduct() ? 1 : 0);
      double rate = draws * Math.pow((double) rank, -spec.zipf()) / sums[requests.backend(key)];
      for (long product = rank; spec.byProduct() && product <= products; product += spec.keys()) {
        rate += Math.pow((double) product, -productZipf) / productSum;
      }
      priorities[key] = rate * spec.onPages() / requests.sizesBytes[key];
    }
    return new Ranked(capacityBytes, requests, key -> priorities[key]);
  }

  private static double sum(long count, double zipf) {
    return LongStream.rangeClosed(1, count).mapToDouble(r -> Math.pow((double) r, -zipf)).sum();
  }

  @Override
  public boolean hits(int key) {
    priorities[key] = priorityOnUse.applyAsDouble(key);
    if (held[key]) {
      return true;
    }
    held[key] = true;
    queue.add(new Queued(key, priorities[key]));
    freeBytes -= sizesBytes[key];
    while (freeBytes < 0) {
      Queued least = queue.remove();
      if (least.priority() < priorities[least.key()]) {
        queue.add(new Queued(least.key(), priorities[least.key()]));
      } else {
        held[least.key()] = false;
        freeBytes += sizesBytes[least.key()];
      }
    }
    return false;
  }
}
