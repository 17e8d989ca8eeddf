package io.tailblame.shop;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RestController;

/** The shop's pages. The starter makes the lookups of each request one page. */
@RestController
class ProductPages {
  record Product(String name, String cents, List<String> related) {}

  private final BackendCache<String> names;
  private final BackendCache<String> prices;
  private final BackendCache<String> related;
  private final String databaseUrl;

  ProductPages(Tailblame cache, @Value("${shop.database}") String databaseUrl) {
    names = cache.existingBackend("names", Codec.utf8());
    prices = cache.existingBackend("prices", Codec.utf8());
    related = cache.existingBackend("related", Codec.utf8());
    this.databaseUrl = databaseUrl;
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

  /**
   * The database's feed tells every instance of a write within 2 s, whichever instance made it.
   * Invalidating shows the write on this one at once.
   */
  @PutMapping("/products/{id}/cents/{cents}")
  void setPrice(@PathVariable String id, @PathVariable int cents) throws SQLException {
    try (var database = DriverManager.getConnection(databaseUrl);
        var update = database.prepareStatement("UPDATE prices SET cents = ? WHERE id = ?")) {
      update.setInt(1, cents);
      update.setString(2, id);
      update.executeUpdate();
    }
    prices.invalidate(id);
  }
}
