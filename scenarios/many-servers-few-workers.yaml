# Sixty servers share backends of a few workers. A batch job rewrites one after a calm spell, and then the other slows.
name: many-servers-few-workers
seed: 1
servers: 60
cache: 16MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 90s
duration: 120s
pages_per_second: [[0s, 30], [70s, 800]]
products: {count: 4000, zipf: 1.1}
backends:
  - {name: offers, lookups: 3, keys: 4000, zipf: 1.1, by_product: true, value: 256B, writes_per_second: 20, write_zipf: 0.6, workers: 5, service: 12ms}
  - {name: slots, lookups: 2, keys: 3000, zipf: 1.0, value: 128B, writes_per_second: 60, workers: 3, service: 8ms}
events:
  - {at: 110s, for: 35s, backends: [offers], writes: 40}
  - {at: 160s, for: 35s, backends: [slots], slowdown: 5}
