# Two backends draw all the blame, and space helps neither: stock hits 98% and misses only after
# writes, and ads never sees a key twice. Try --pool off --trace FILE.
name: wasted-moves
seed: 1
servers: 8
cache: 96MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 5m
duration: 10m
pages_per_second: [[0s, 2400]]
products: {count: 100000, zipf: 1.0}
backends:
  - {name: stock, lookups: 2, keys: 2000, zipf: 0.9, value: 1KB, value_sigma: 0.5,
     writes_per_second: 14, workers: 200, service: 10ms}
  - {name: ads, lookups: 1, keys: 1000000000, zipf: 0, value: 2KB, value_sigma: 0.5,
     writes_per_second: 0, workers: 400, service: 8ms}
  - {name: reviews, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 72, service: 8ms}
  - {name: catalog, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 72, service: 8ms}
  - {name: media, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 72, service: 8ms}
  - {name: facets, lookups: 2, keys: 20000, zipf: 0.9, value: 4KB, value_sigma: 0.5,
     writes_per_second: 1, workers: 72, service: 8ms}
events:
  - {at: 5m, for: 5m, slowdown: 10, backends: [stock]}
  - {at: 10m, for: 5m, slowdown: 5, backends: [ads]}
