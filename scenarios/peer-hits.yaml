# Pages that are nearly all hits at a peer: the keys fit in the pool, but not in one server.
name: peer-hits
seed: 1
servers: 8
cache: 64MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 40s
duration: 20s
pages_per_second: [[0s, 200], [10s, 2000]]
products: {count: 1000, zipf: 1.0}
backends:
  - {name: catalog, on_pages: 1, lookups: 50, keys: 100000, zipf: 0.3, by_product: false,
     value: 2KB, value_sigma: 0.3, writes_per_second: 0, workers: 1000, service: 2ms, service_sigma: 0.3}
