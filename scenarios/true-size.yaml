# Larkspur's values at their true size, with a fortieth of its memory and keys.
name: true-size
seed: 1
servers: 16
cache: 2GB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 2m
duration: 25s
pages_per_second: [[0s, 200], [20s, 2500]]
products: {count: 25000, zipf: 1.1}
backends:
  - {name: pricing, on_pages: 1, lookups: 5, keys: 25000, zipf: 1.0, by_product: true,
     value: 512B, value_sigma: 0.3, writes_per_second: 100, workers: 88, service: 4ms, service_sigma: 0.5}
  - {name: stock, on_pages: 1, lookups: 4, keys: 25000, zipf: 1.0, by_product: true,
     value: 256B, value_sigma: 0.3, writes_per_second: 500, workers: 104, service: 3ms, service_sigma: 0.5}
  - {name: catalog, on_pages: 1, lookups: 5, keys: 25000, zipf: 1.1, by_product: true,
     value: 16KB, value_sigma: 0.6, writes_per_second: 10, workers: 108, service: 5ms, service_sigma: 0.5}
  - {name: media, on_pages: 1, lookups: 4, keys: 100000, zipf: 1.1, by_product: true,
     value: 24KB, value_sigma: 0.7, writes_per_second: 5, workers: 100, service: 4ms, service_sigma: 0.5}
  - {name: reviews, on_pages: 1, lookups: 2, keys: 2500, zipf: 0.9, by_product: true,
     value: 56KB, value_sigma: 0.7, writes_per_second: 2, workers: 136, service: 9ms, service_sigma: 0.5}
  - {name: ratings, on_pages: 1, lookups: 3, keys: 25000, zipf: 1.0, by_product: true,
     value: 1KB, value_sigma: 0.3, writes_per_second: 10, workers: 32, service: 3ms, service_sigma: 0.4}
  - {name: recommendations, on_pages: 1, lookups: 3, keys: 3750, zipf: 0.9, by_product: true,
     value: 40KB, value_sigma: 0.5, writes_per_second: 2, workers: 228, service: 10ms, service_sigma: 0.5}
  - {name: also-bought, on_pages: 0.8, lookups: 3, keys: 3750, zipf: 0.9, by_product: true,
     value: 32KB, value_sigma: 0.5, writes_per_second: 2, workers: 128, service: 8ms, service_sigma: 0.5}
  - {name: facets, on_pages: 1, lookups: 2, keys: 2000, zipf: 0.8, by_product: false,
     value: 48KB, value_sigma: 0.7, writes_per_second: 1, workers: 164, service: 8ms, service_sigma: 0.5}
  - {name: promotions, on_pages: 1, lookups: 3, keys: 12500, zipf: 1.1, by_product: false,
     value: 8KB, value_sigma: 0.6, writes_per_second: 5, workers: 44, service: 6ms, service_sigma: 0.5}
  - {name: shipping, on_pages: 1, lookups: 2, keys: 50000, zipf: 1.0, by_product: false,
     value: 4KB, value_sigma: 0.4, writes_per_second: 5, workers: 88, service: 7ms, service_sigma: 0.5}
  - {name: tax, on_pages: 1, lookups: 1, keys: 1250, zipf: 1.0, by_product: false,
     value: 1KB, value_sigma: 0.2, writes_per_second: 1, workers: 8, service: 2ms, service_sigma: 0.4}
  - {name: sellers, on_pages: 0.9, lookups: 3, keys: 25000, zipf: 1.1, by_product: false,
     value: 12KB, value_sigma: 0.6, writes_per_second: 5, workers: 52, service: 5ms, service_sigma: 0.5}
  - {name: content, on_pages: 1, lookups: 3, keys: 12500, zipf: 1.1, by_product: false,
     value: 64KB, value_sigma: 0.8, writes_per_second: 2, workers: 76, service: 4ms, service_sigma: 0.5}
  - {name: questions, on_pages: 0.7, lookups: 2, keys: 5000, zipf: 0.9, by_product: true,
     value: 24KB, value_sigma: 0.8, writes_per_second: 2, workers: 84, service: 9ms, service_sigma: 0.5}
  - {name: size-guide, on_pages: 0.4, lookups: 1, keys: 5000, zipf: 1.0, by_product: false,
     value: 32KB, value_sigma: 0.5, writes_per_second: 0, workers: 8, service: 4ms, service_sigma: 0.4}
  - {name: profile, on_pages: 0.8, lookups: 1, keys: 1000000, zipf: 0.8, by_product: false,
     value: 16KB, value_sigma: 0.5, writes_per_second: 100, workers: 136, service: 3ms, service_sigma: 0.4}
  - {name: loyalty, on_pages: 0.6, lookups: 1, keys: 500000, zipf: 0.8, by_product: false,
     value: 2KB, value_sigma: 0.3, writes_per_second: 100, workers: 92, service: 3ms, service_sigma: 0.4}
  - {name: ads, on_pages: 1, lookups: 2, keys: 1500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 50, workers: 444, service: 3ms, service_sigma: 0.4}
  - {name: translations, on_pages: 1, lookups: 2, keys: 25000, zipf: 1.2, by_product: false,
     value: 6KB, value_sigma: 0.5, writes_per_second: 1, workers: 8, service: 2ms, service_sigma: 0.4}
