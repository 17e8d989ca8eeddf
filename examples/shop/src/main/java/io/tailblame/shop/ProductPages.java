package io.tailblame.shop;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import java.util.List;
import java.util.Map;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RestController;

/** The shop's pages. The starter makes the lookups of each request one page. */
@RestController
class ProductPages {
  record Product(String name, String cents, List<String> related) {}

  private final Table priceTable = new Table(Map.of("1", "2400", "2", "900", "3", "1500"));
  private final BackendCache<String> names;
  private final BackendCache<String> prices;
  private final BackendCache<String> related;

  ProductPages(Tailblame cache) {
    names = cached(cache, "names", new Table(Map.of("1", "Trowel", "2", "Twine", "3", "Gloves")));
    prices = cached(cache, "prices", priceTable);
    related = cached(cache, "related", new Table(Map.of("1", "2,3", "2", "1")));
  }

  private static BackendCache<String> cached(Tailblame cache, String name, Table table) {
    return cache.backend(name, Codec.utf8()).feed(table.changes()).buildBulk(table::findAll);
  }

  /** Three lookups side by side, then a second round that depends on the first. */
  @GetMapping("/products/{id}")
  ResponseEntity<Product> product(@PathVariable String id) {
    var name = names.getAsync(id);
    var cents = prices.getAsync(id);
    List<String> relatedIds = related.get(id).map(ids -> List.of(ids.split(","))).orElse(List.of());
    List<String> relatedNames = List.copyOf(names.getAll(relatedIds).values());
    return ResponseEntity.of(
        name.join().map(found -> new Product(found, cents.join().orElse(""), relatedNames)));
  }

  /** A checkout must not charge a price that is even a second old, so it skips the cache. */
  @GetMapping("/checkout/{id}")
  ResponseEntity<Integer> checkout(@PathVariable String id) {
    return ResponseEntity.of(prices.getFresh(id).map(Integer::valueOf));
  }

  /** The feed reaches every server within 2 s. Invalidating shows the write on this one at once. */
  @PutMapping("/products/{id}/cents/{cents}")
  void setPrice(@PathVariable String id, @PathVariable int cents) {
    priceTable.put(id, Integer.toString(cents));
    prices.invalidate(id);
  }
}
