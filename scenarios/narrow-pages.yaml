# Pages of 10 lookups, with a flat skew and 6,000 writes a second.
name: narrow-pages
seed: 1
servers: 16
cache: 128MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 2m
duration: 25s
pages_per_second: [[0s, 500], [30s, 10000]]
products: {count: 100000, zipf: 1.0}
backends:
  - {name: sessions, on_pages: 1, lookups: 1, keys: 500000, zipf: 0.7, by_product: false,
     value: 512B, value_sigma: 0.5, writes_per_second: 3000, workers: 500, service: 3ms, service_sigma: 0.5}
  - {name: carts, on_pages: 1, lookups: 2, keys: 200000, zipf: 0.8, by_product: false,
     value: 256B, value_sigma: 0.5, writes_per_second: 2000, workers: 500, service: 3ms, service_sigma: 0.5}
  - {name: items, on_pages: 1, lookups: 5, keys: 300000, zipf: 0.8, by_product: false,
     value: 1KB, value_sigma: 0.5, writes_per_second: 900, workers: 500, service: 3ms, service_sigma: 0.5}
  - {name: stores, on_pages: 1, lookups: 2, keys: 20000, zipf: 0.6, by_product: false,
     value: 2KB, value_sigma: 0.5, writes_per_second: 100, workers: 500, service: 3ms, service_sigma: 0.5}
