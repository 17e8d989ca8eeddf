package io.tailblame.allocator.sizing;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;

/**
 * Works out each backend's fetches in a fleet of another size, under the present traffic.
 *
 * <p>A store keeps the entries that save the most cost for each byte, so in effect space has one
 * price. This finds the price at which the backends would just fill the other fleet, and reads each
 * backend's fetches off its miss curve. See journal/sizing.md.
 */
public final class Sizer {
  private static final double LEAST_LOG_PRICE = -80;
  private static final double MOST_LOG_PRICE = 20;
  private static final int HALVINGS = 24;

  /** A fleet: how many servers, and the space for entries that each has. */
  public record Size(double servers, double memoryBytes) {}

  private final Map<String, Demand> demands;
  private final Size present;
  private final boolean zoned;
  private final double presentPrice;

  public Sizer(Map<String, Demand> demands, Size present, boolean zoned) {
    this.demands = demands;
    this.present = present;
    this.zoned = zoned;
    presentPrice = priceAt(sum(Demand::usedBytes), price -> sum(each -> each.bytesWorth(price)));
  }

  /** Returns each backend's fetches a second, once that fleet's caches have filled. */
  public Map<String, Double> fetchesIn(Size fleet) {
    ToDoubleFunction<Demand> from = spaceIn(present);
    ToDoubleFunction<Demand> to = spaceIn(fleet);
    Map<String, Double> fetches = new TreeMap<>();
    demands.forEach(
        (name, each) ->
            fetches.put(
                name, each.fetchesAfter(from.applyAsDouble(each), to.applyAsDouble(each), zoned)));
    return fetches;
  }

  /** Shares out space by price. What nobody wants at any price is a margin for them all. */
  private ToDoubleFunction<Demand> spaceIn(Size fleet) {
    double copiesPart = sum(each -> each.profile().copyBytes()) / present.memoryBytes();
    double bytes = fleet.memoryBytes() * (1 - copiesPart);
    DoubleUnaryOperator allWanted = price -> sum(each -> onEachServer(each, fleet, price));
    double price = priceAt(bytes, allWanted);
    double margin = Math.max(1, bytes / Math.max(1, allWanted.applyAsDouble(price)));
    return each -> spread(each, fleet) * margin * onEachServer(each, fleet, price);
  }

  /** Returns how many servers share the keys that one has now. */
  private double spread(Demand demand, Size fleet) {
    return demand.pooled() ? fleet.servers() / present.servers() : 1;
  }

  private double onEachServer(Demand demand, Size fleet, double price) {
    double spread = spread(demand, fleet);
    double part = demand.bytesAt(price / spread, presentPrice) / spread / fleet.memoryBytes();
    return fleet.memoryBytes()
        * Math.max(demand.rule().floor(), Math.min(demand.rule().ceiling(), part));
  }

  private double sum(ToDoubleFunction<Demand> figure) {
    return demands.values().stream().mapToDouble(figure).sum();
  }

  /** Returns the price at which this many bytes are wanted. */
  private static double priceAt(double bytes, DoubleUnaryOperator wanted) {
    double low = LEAST_LOG_PRICE;
    double high = MOST_LOG_PRICE;
    for (int i = 0; i < HALVINGS; i++) {
      double middle = (low + high) / 2;
      if (wanted.applyAsDouble(Math.exp(middle)) > bytes) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return Math.exp(high);
  }
}
