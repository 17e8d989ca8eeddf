# chaos.yaml in three zones, so that misses cross cells to their fleet homes. Three of its feeds carry values.
name: chaos-zones
seed: 1
servers: 9
zones: 3
cache: 16MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 0s
duration: 90s
pages_per_second: [[0s, 200], [5s, 1500]]
products: {count: 20000, zipf: 1.1}
backends:
  - {name: stock, lookups: 12, keys: 2000, zipf: 0.9, by_product: true, value: 64B,
     writes_per_second: 400, write_zipf: 0.3, feed: values, workers: 200, service: 2ms}
  - {name: pricing, lookups: 12, keys: 20000, zipf: 1.1, by_product: true, value: 128B, value_sigma: 0.5,
     writes_per_second: 100, write_zipf: 0.8, workers: 200, service: 3ms}
  - {name: reviews, lookups: 4, keys: 20000, zipf: 1.0, by_product: true, value: 3KB, value_sigma: 1.0,
     writes_per_second: 50, feed: values, workers: 150, service: 10ms}
  - {name: media, lookups: 2, keys: 50000, zipf: 1.2, value: 4KB, value_sigma: 1.5,
     writes_per_second: 20, workers: 60, service: 5ms}
  - {name: rates, lookups: 8, keys: 300, zipf: 1.0, value: 64B, feed: false,
     writes_per_second: 100, workers: 50, service: 2ms}
  - {name: search, lookups: 2, keys: 3000, zipf: 1.1, value: 512B, value_sigma: 0.5,
     writes_per_second: 50, feed: values, workers: 200, service: 40ms, service_sigma: 0.8}
events:
  # Slow fetches give changes time to overtake them, and keep the shares moving.
  - {at: 10s, for: 8s, every: 15s, backends: [reviews, search, media, pricing], slowdown: 5, ramp: 2s}
