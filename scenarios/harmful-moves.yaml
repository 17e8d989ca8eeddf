# Reviews slows down and wants many GB. Media can spare them; catalog, near its ceiling, cannot.
# Try --pool off, and for one large move --policy robinhood --tax 0.375 --tax-period 11m.
name: harmful-moves
seed: 1
servers: 4
cache: 32GB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 10m
duration: 10m
pages_per_second: [[0s, 2000]]
products: {count: 100000, zipf: 1.0}
backends:
  - {name: reviews, lookups: 2, keys: 100000, zipf: 0.9, value: 200KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 120, service: 12ms}
  - {name: catalog, lookups: 4, keys: 100000, zipf: 0.8, value: 200KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 6, service: 4ms}
  - {name: media, lookups: 2, keys: 400000, zipf: 0.9, value: 200KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 200, service: 4ms}
events:
  - {at: 10m, for: 10m, slowdown: 4, ramp: 30s, backends: [reviews]}
