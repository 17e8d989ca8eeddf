# A small fleet to practise on, with three incidents that come round every four minutes:
# ./tailblame bench scenarios/practice.yaml. See docs/guides/handle-an-incident.md.
name: practice
servers: 3
zones: 3
cache: 16MB
goal: 150ms
deadline: 500ms
warmup: 30s
duration: 20m
pages_per_second: [[0s, 50], [10s, 200]]
products: {count: 20000, zipf: 0.9}
pages:
  - {name: product, share: 0.9, priority: 1, optional: {ads: 80ms}}
  - {name: checkout, share: 0.1, priority: 2, goal: 300ms, backends: [catalog, pricing]}
backends:
  - {name: reviews, lookups: 3, keys: 6000, zipf: 0.6, value: 4KB, writes_per_second: 1, workers: 48, service: 18ms}
  - {name: catalog, lookups: 4, keys: 20000, zipf: 0.9, by_product: true, value: 4KB, writes_per_second: 2,
     workers: 24, service: 5ms}
  - {name: pricing, lookups: 4, keys: 20000, zipf: 1.0, by_product: true, value: 256B, writes_per_second: 20,
     workers: 16, service: 3ms}
  - {name: ads, lookups: 1, keys: 1000000, zipf: 0.5, value: 4KB, workers: 16, service: 3ms}
events:
  - {at: 60s, for: 45s, every: 4m, backends: [reviews], slowdown: 8}
  - {at: 140s, for: 30s, every: 4m, backends: [pricing], down: true}
  - {at: 200s, for: 40s, every: 4m, backends: [catalog], feed_down: true}
