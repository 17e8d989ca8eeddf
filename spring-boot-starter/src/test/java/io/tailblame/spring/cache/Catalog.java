package io.tailblame.spring.cache;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.PostUpdate;
import jakarta.persistence.Table;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.Import;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.data.repository.CrudRepository;
import org.springframework.transaction.annotation.Transactional;

/** An app that was written for Caffeine, and knows nothing of tailblame. */
@EnableAutoConfiguration
@EnableCaching
@EnableJpaRepositories(considerNestedRepositories = true)
@Import(Catalog.Products.class)
class Catalog {
  @Entity
  @Table(name = "products")
  static class Product {
    @Id public long id;
    String name;
    transient Runnable onUpdate = () -> {};

    @PostUpdate
    void updated() {
      onUpdate.run();
    }
  }

  interface Rows extends CrudRepository<Product, Long> {
    @Override
    @Transactional
    @CacheEvict("ofRepository")
    void deleteById(Long id);
  }

  /** A product's name, and the number of the load that read it. */
  record Seen(String name, int load) {}

  static class Products {
    private final Rows rows;
    private final AtomicInteger loads = new AtomicInteger();

    Products(Rows rows) {
      this.rows = rows;
    }

    public Seen uncached(long id) {
      return new Seen(rows.findById(id).orElseThrow().name, loads.incrementAndGet());
    }

    @Cacheable("products")
    @Transactional
    public Seen find(long id) {
      return uncached(id);
    }

    @Cacheable(cacheNames = "products", key = "#p0")
    public <T> T findBy(Object id, Supplier<T> load) {
      return load.get();
    }

    @Cacheable(cacheNames = "products", key = "#p0", sync = true)
    public <T> T findOnce(Object id, Supplier<T> load) {
      return load.get();
    }

    @CacheEvict(cacheNames = "products", key = "#p0")
    @Transactional
    public void rename(long id, String name) {
      rows.findById(id).orElseThrow().name = name;
    }

    @CacheEvict(cacheNames = "products", key = "#p0")
    @Transactional
    public void renameAndFlush(long id, String name, Runnable atFlush) {
      rename(id, name);
      rows.findById(id).orElseThrow().onUpdate = atFlush;
    }

    @CachePut(cacheNames = "products", key = "#result.id")
    @Transactional
    public Product save(Product product) {
      return rows.save(product);
    }

    @Cacheable("lists")
    public Seen listed(long id) {
      return uncached(id);
    }

    @CacheEvict(cacheNames = "lists", allEntries = true, beforeInvocation = true)
    @Transactional
    public void renameSlowly(long id, String name, Runnable meanwhile) {
      rename(id, name);
      meanwhile.run();
    }

    @Cacheable("neverEvicted")
    public Seen neverEvicted(long id) {
      return uncached(id);
    }

    @Cacheable("loose")
    public Seen loose(long id) {
      return uncached(id);
    }

    @CacheEvict("loose")
    public void evictLoose(long id) {}

    @Cacheable("ofRepository")
    public Seen ofRepository(long id) {
      return uncached(id);
    }

    @Cacheable("watched")
    public Seen watched(long id, Locale locale) {
      return uncached(id);
    }

    @Cacheable("watched")
    public Seen watchedWithNoId() {
      return uncached(1);
    }

    @Cacheable(cacheNames = "watched", key = "'product ' + #p0")
    public Seen watchedByText(long id) {
      return uncached(id);
    }

    @CacheEvict(cacheNames = "products", key = "#p0")
    @CachePut(cacheNames = "lists", key = "#result.id")
    @Transactional
    public Product renameAndThrow(long id, String name) throws IOException {
      rename(id, name);
      throw new IOException("Spring commits after a checked exception");
    }

    @Cacheable("menu")
    public Seen menu() {
      return uncached(1);
    }

    @Cacheable("lax")
    public Seen lax(long id) {
      return uncached(id);
    }

    @Transactional
    public void writing(Runnable work) {
      work.run();
    }

    @Transactional(readOnly = true)
    public void reading(Runnable work) {
      work.run();
    }
  }
}
