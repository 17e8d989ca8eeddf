# An auction's last minutes: hot keys are rewritten all the time, at a quick backend and at a slow one, as traffic triples.
name: hot-writes-slow-backend
seed: 1
servers: 24
cache: 32MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 60s
duration: 120s
pages_per_second: [[0s, 50], [40s, 900], [90s, 900], [95s, 2700], [150s, 2700], [160s, 900]]
products: {count: 20000, zipf: 1.15}
backends:
  - {name: bids, lookups: 4, keys: 20000, zipf: 1.15, by_product: true, value: 128B, writes_per_second: 100, write_zipf: 1.0, workers: 14, service: 6ms}
  - {name: quotes, lookups: 1, keys: 400, zipf: 0.7, value: 256B, writes_per_second: 30, write_zipf: 0.7, workers: 30, service: 60ms, service_sigma: 0.6}
  - {name: listings, lookups: 5, keys: 20000, zipf: 1.1, by_product: true, value: 2KB, writes_per_second: 2, workers: 12, service: 5ms}
events:
  - {at: 90s, for: 60s, backends: [bids], writes: 50}
  - {at: 90s, for: 60s, backends: [quotes], writes: 30}
