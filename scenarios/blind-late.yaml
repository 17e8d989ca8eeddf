# Every report is 10 s late, from the end of the warm-up. Try --pool off.
name: blind-late
seed: 1
servers: 8
cache: 96MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 2m
duration: 10m
pages_per_second: [[0s, 2400]]
products: {count: 100000, zipf: 1.0}
server_skew: 1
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
  - {at: 130s, for: 170s, every: 200s, slowdown: 5, ramp: 30s, backends: [reviews, catalog, media]}
  - {at: 2m, for: 10m, report_delay: 10s}
