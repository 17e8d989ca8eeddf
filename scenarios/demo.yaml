# What `./tailblame demo` runs: three small servers, and a backend that becomes five times slower.
name: demo
seed: 1
servers: 3
cache: 16MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 25s
duration: 85s
pages_per_second: [[0s, 50], [10s, 300]]
products: {count: 20000, zipf: 0.9}
backends:
  - {name: reviews, lookups: 3, keys: 6000, zipf: 0.6, value: 4KB, value_sigma: 0.3,
     writes_per_second: 1, workers: 48, service: 18ms}
  - {name: catalog, lookups: 4, keys: 20000, zipf: 0.9, by_product: true, value: 4KB, value_sigma: 0.5,
     writes_per_second: 2, workers: 24, service: 5ms}
  - {name: media, lookups: 3, keys: 50000, zipf: 0.9, by_product: true, value: 6KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 24, service: 4ms}
  - {name: pricing, lookups: 4, keys: 20000, zipf: 1.0, by_product: true, value: 256B, value_sigma: 0.3,
     writes_per_second: 20, workers: 16, service: 3ms}
  - {name: ads, lookups: 1, keys: 1000000, zipf: 0.5, value: 4KB, value_sigma: 0.5,
     workers: 16, service: 3ms}
events:
  - {at: 30s, for: 80s, backends: [reviews], slowdown: 5}
