# Six equal backends. One at a time slows down five times with no warning, and queues unless its share grows.
# Try --pool off with --cycle 1s, 5s, 1m and 5m.
name: stale-policy
seed: 1
servers: 8
cache: 96MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 2m
duration: 20m
pages_per_second: [[0s, 2400]]
products: {count: 100000, zipf: 1.0}
backends:
  - {name: reviews, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 44, service: 8ms}
  - {name: catalog, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 44, service: 8ms}
  - {name: media, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 44, service: 8ms}
  - {name: facets, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 44, service: 8ms}
  - {name: sellers, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 44, service: 8ms}
  - {name: content, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 44, service: 8ms}
events:
  - {at: 130s, for: 80s, every: 100s, slowdown: 5, backends: [reviews, catalog, media, facets, sellers, content]}
