# A quarter of peak's fleet, under a load that rises by 750 pages a second each window. Run it with --cpus.
name: highest-rate
seed: 1
servers: 10
cache: 256MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 1m
duration: 2m
pages_per_second: [[0s, 500], [20s, 3000], [60s, 4000], [180s, 22000]]
products: {count: 31250, zipf: 1.1}
backends:
  - {name: pricing, on_pages: 1, lookups: 5, keys: 31250, zipf: 1.0, by_product: true,
     value: 64B, value_sigma: 0.3, writes_per_second: 25, workers: 208, service: 4ms, service_sigma: 0.5}
  - {name: stock, on_pages: 1, lookups: 4, keys: 31250, zipf: 1.0, by_product: true,
     value: 64B, value_sigma: 0.3, writes_per_second: 125, workers: 232, service: 3ms, service_sigma: 0.5}
  - {name: catalog, on_pages: 1, lookups: 5, keys: 31250, zipf: 1.1, by_product: true,
     value: 1KB, value_sigma: 0.6, writes_per_second: 2.5, workers: 288, service: 5ms, service_sigma: 0.5}
  - {name: media, on_pages: 1, lookups: 4, keys: 125000, zipf: 1.1, by_product: true,
     value: 1536B, value_sigma: 0.7, writes_per_second: 1.25, workers: 264, service: 4ms, service_sigma: 0.5}
  - {name: reviews, on_pages: 1, lookups: 2, keys: 3125, zipf: 0.9, by_product: true,
     value: 3584B, value_sigma: 0.7, writes_per_second: 0.5, workers: 328, service: 9ms, service_sigma: 0.5}
  - {name: ratings, on_pages: 1, lookups: 3, keys: 31250, zipf: 1.0, by_product: true,
     value: 64B, value_sigma: 0.3, writes_per_second: 2.5, workers: 88, service: 3ms, service_sigma: 0.4}
  - {name: recommendations, on_pages: 1, lookups: 3, keys: 4687, zipf: 0.9, by_product: true,
     value: 2560B, value_sigma: 0.5, writes_per_second: 0.5, workers: 536, service: 10ms, service_sigma: 0.5}
  - {name: also-bought, on_pages: 0.8, lookups: 3, keys: 4687, zipf: 0.9, by_product: true,
     value: 2KB, value_sigma: 0.5, writes_per_second: 0.5, workers: 296, service: 8ms, service_sigma: 0.5}
  - {name: facets, on_pages: 1, lookups: 2, keys: 2500, zipf: 0.8, by_product: false,
     value: 3KB, value_sigma: 0.7, writes_per_second: 0.25, workers: 352, service: 8ms, service_sigma: 0.5}
  - {name: promotions, on_pages: 1, lookups: 3, keys: 15625, zipf: 1.1, by_product: false,
     value: 512B, value_sigma: 0.6, writes_per_second: 1.25, workers: 120, service: 6ms, service_sigma: 0.5}
  - {name: shipping, on_pages: 1, lookups: 2, keys: 62500, zipf: 1.0, by_product: false,
     value: 256B, value_sigma: 0.4, writes_per_second: 1.25, workers: 232, service: 7ms, service_sigma: 0.5}
  - {name: tax, on_pages: 1, lookups: 1, keys: 1562, zipf: 1.0, by_product: false,
     value: 64B, value_sigma: 0.2, writes_per_second: 0.25, workers: 16, service: 2ms, service_sigma: 0.4}
  - {name: sellers, on_pages: 0.9, lookups: 3, keys: 31250, zipf: 1.1, by_product: false,
     value: 768B, value_sigma: 0.6, writes_per_second: 1.25, workers: 144, service: 5ms, service_sigma: 0.5}
  - {name: content, on_pages: 1, lookups: 3, keys: 15625, zipf: 1.1, by_product: false,
     value: 4KB, value_sigma: 0.8, writes_per_second: 0.5, workers: 208, service: 4ms, service_sigma: 0.5}
  - {name: questions, on_pages: 0.7, lookups: 2, keys: 6250, zipf: 0.9, by_product: true,
     value: 1536B, value_sigma: 0.8, writes_per_second: 0.5, workers: 200, service: 9ms, service_sigma: 0.5}
  - {name: size-guide, on_pages: 0.4, lookups: 1, keys: 6250, zipf: 1.0, by_product: false,
     value: 2KB, value_sigma: 0.5, writes_per_second: 0, workers: 24, service: 4ms, service_sigma: 0.4}
  - {name: profile, on_pages: 0.8, lookups: 1, keys: 1250000, zipf: 0.8, by_product: false,
     value: 1KB, value_sigma: 0.5, writes_per_second: 25, workers: 280, service: 3ms, service_sigma: 0.4}
  - {name: loyalty, on_pages: 0.6, lookups: 1, keys: 625000, zipf: 0.8, by_product: false,
     value: 128B, value_sigma: 0.3, writes_per_second: 25, workers: 192, service: 3ms, service_sigma: 0.4}
  - {name: ads, on_pages: 1, lookups: 2, keys: 1875000, zipf: 0.7, by_product: false,
     value: 1536B, value_sigma: 0.5, writes_per_second: 12.5, workers: 976, service: 3ms, service_sigma: 0.4}
  - {name: translations, on_pages: 1, lookups: 2, keys: 31250, zipf: 1.2, by_product: false,
     value: 384B, value_sigma: 0.5, writes_per_second: 0.25, workers: 24, service: 2ms, service_sigma: 0.4}
