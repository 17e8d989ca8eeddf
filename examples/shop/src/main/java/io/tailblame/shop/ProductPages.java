package io.tailblame.shop;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RestController;
import tools.jackson.databind.json.JsonMapper;

/** The shop's pages. The starter makes the lookups of each request one page. */
@RestController
class ProductPages {
  record Product(String name, List<String> related) {}

  record Price(int cents) {}

  /** Protobuf's JSON leaves out a zero. */
  record Stock(@Nullable Integer units) {}

  record ProductPage(String name, @Nullable Price price, int inStock, Map<String, Price> related) {}

  private final BackendCache<Product> products;
  private final BackendCache<Price> prices;
  private final BackendCache<Stock> stock;
  private final String databaseUrl;

  ProductPages(Tailblame cache, @Value("${shop.database}") String databaseUrl) {
    products = cache.existingBackend("products", json(Product.class));
    prices = cache.existingBackend("prices", json(Price.class));
    stock = cache.existingBackend("stock", json(Stock.class));
    this.databaseUrl = databaseUrl;
  }

  private static <T> Codec<T> json(Class<T> type) {
    JsonMapper json = JsonMapper.shared();
    return Codec.of(json::writeValueAsBytes, bytes -> json.readValue(bytes, type));
  }

  /** Three lookups side by side, then a second round that depends on the first. */
  @GetMapping("/products/{id}")
  ResponseEntity<ProductPage> product(@PathVariable String id) {
    var price = prices.getAsync(id);
    var level = stock.getAsync(id);
    Product product = products.get(id).orElse(null);
    if (product == null) {
      return ResponseEntity.notFound().build();
    }
    Map<String, Price> related = prices.getAll(product.related());
    int inStock = level.join().map(Stock::units).orElse(0);
    return ResponseEntity.ok(
        new ProductPage(product.name(), price.join().orElse(null), inStock, related));
  }

  /** A checkout must not charge a price that is even a second old, so it skips the cache. */
  @GetMapping("/checkout/{id}")
  ResponseEntity<Price> checkout(@PathVariable String id) {
    return ResponseEntity.of(prices.getFresh(id));
  }

  /**
   * The database's feed tells every instance of a write within 2 s, whichever instance made it.
   * Invalidating shows the write on this instance at once.
   */
  @PutMapping("/products/{id}/name/{name}")
  void rename(@PathVariable String id, @PathVariable String name) throws SQLException {
    try (var database = DriverManager.getConnection(databaseUrl);
        var update = database.prepareStatement("UPDATE products SET name = ? WHERE id = ?")) {
      update.setString(1, name);
      update.setString(2, id);
      update.executeUpdate();
    }
    products.invalidate(id);
  }
}
