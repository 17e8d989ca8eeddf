# For `bench --chaos`, with a backend past its ceiling, so that faults meet fetch budgets. It suits 8 cores.
name: chaos-overload
seed: 1
servers: 6
cache: 64MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 0s
duration: 90s
pages_per_second: [[0s, 200], [5s, 1500]]
products: {count: 20000, zipf: 1.1}
backends:
  - {name: stock, lookups: 12, keys: 2000, zipf: 0.9, by_product: true, value: 64B,
     writes_per_second: 400, write_zipf: 0.3, workers: 200, service: 2ms}
  - {name: pricing, lookups: 12, keys: 200000, zipf: 1.2, by_product: true, value: 128B,
     writes_per_second: 600, write_zipf: 0.8, workers: 40, service: 10ms}
  # Most lookups miss, so a slowdown takes it past its ceiling.
  - {name: search, on_pages: 0.4, lookups: 1, keys: 300000, zipf: 0.9, value: 512B,
     writes_per_second: 200, write_zipf: 0.9, workers: 12, service: 12ms}
  - {name: rates, lookups: 8, keys: 300, zipf: 1.0, value: 64B, feed: false,
     writes_per_second: 100, workers: 50, service: 2ms}
events:
  - {at: 12s, for: 24s, backends: [search], slowdown: 5, ramp: 2s}
  - {at: 48s, for: 24s, backends: [search], slowdown: 5, ramp: 2s}
