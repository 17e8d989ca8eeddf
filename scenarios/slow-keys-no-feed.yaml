# No backend has a feed. One has keys that are always slow, one slows with workers to spare, and one slows with none to spare.
name: slow-keys-no-feed
seed: 1
servers: 10
cache: 32MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 30s
duration: 150s
pages_per_second: [[0s, 1000]]
products: {count: 3000, zipf: 1.0}
backends:
  - {name: search, lookups: 2, keys: 300, zipf: 0.7, value: 2KB, feed: false, workers: 40, service: 25ms, service_sigma: 0.9, service_by_key: 0.9}
  - {name: rates, lookups: 2, keys: 200, zipf: 0.6, value: 128B, feed: false, workers: 80, service: 15ms}
  - {name: details, lookups: 4, keys: 3000, zipf: 1.0, by_product: true, value: 1KB, feed: false, workers: 17, service: 5ms}
events:
  - {at: 50s, for: 40s, backends: [rates], slowdown: 6, ramp: 10s}
  - {at: 100s, for: 25s, every: 40s, backends: [details], slowdown: 3}
