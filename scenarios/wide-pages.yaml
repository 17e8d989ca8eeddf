# Pages of 200 lookups, with a steep skew and few writes.
name: wide-pages
seed: 1
servers: 16
cache: 128MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 2m
duration: 25s
pages_per_second: [[0s, 75], [30s, 1500]]
products: {count: 100000, zipf: 1.0}
backends:
  - {name: posts, on_pages: 1, lookups: 60, keys: 5000000, zipf: 1.2, by_product: false,
     value: 768B, value_sigma: 0.5, writes_per_second: 20, workers: 500, service: 3ms, service_sigma: 0.5}
  - {name: authors, on_pages: 1, lookups: 60, keys: 2000000, zipf: 1.1, by_product: false,
     value: 256B, value_sigma: 0.5, writes_per_second: 5, workers: 500, service: 3ms, service_sigma: 0.5}
  - {name: counts, on_pages: 1, lookups: 60, keys: 5000000, zipf: 1.2, by_product: false,
     value: 32B, value_sigma: 0.5, writes_per_second: 100, workers: 500, service: 3ms, service_sigma: 0.5}
  - {name: images, on_pages: 1, lookups: 15, keys: 1000000, zipf: 1.1, by_product: false,
     value: 2KB, value_sigma: 0.5, writes_per_second: 1, workers: 500, service: 3ms, service_sigma: 0.5}
  - {name: topics, on_pages: 1, lookups: 5, keys: 50000, zipf: 1.3, by_product: false,
     value: 1KB, value_sigma: 0.5, writes_per_second: 0, workers: 500, service: 3ms, service_sigma: 0.5}
