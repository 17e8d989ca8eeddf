# Pages of 300 lookups have a goal of 50 ms, but rankings usually takes 70 ms and forecasts 90 ms. One miss of either makes a page slow.
# tiles, prices and rankings have 1.4 to 1.5 times the workers that `tailblame ideal` says they need, and the rest at least 4 times.
# The ideal cache fetches a changed key only once it is read, so it has 22% slow pages. Its miss_ratio is 4.64%.
name: short-goal
seed: 1
servers: 42
zones: 3
cache: 8MB
goal: 50ms
deadline: 500ms
window: 5s
warmup: 90s
duration: 60s
pages_per_second: [[0s, 10], [40s, 400]]
products: {count: 20000, zipf: 1.1}
backends:
  - {name: tiles, on_pages: 1, lookups: 90, keys: 2000000, zipf: 1.15, by_product: true,
     value: 768B, value_sigma: 0.5, writes_per_second: 10, workers: 12, service: 3ms}
  - {name: prices, on_pages: 1, lookups: 90, keys: 2000000, zipf: 1.15, by_product: true,
     value: 64B, value_sigma: 0.5, writes_per_second: 150, workers: 12, service: 3ms}
  - {name: badges, on_pages: 1, lookups: 60, keys: 20000, zipf: 1.2, by_product: false,
     value: 128B, value_sigma: 0.5, writes_per_second: 10, workers: 4, service: 2ms}
  - {name: thumbnails, on_pages: 1, lookups: 30, keys: 200000, zipf: 1.2, by_product: false,
     value: 1536B, value_sigma: 0.5, writes_per_second: 2, workers: 7, service: 3ms}
  - {name: rankings, on_pages: 1, lookups: 20, keys: 3000, zipf: 0.7, by_product: false,
     value: 1KB, value_sigma: 0.5, writes_per_second: 100, write_zipf: 0.3, workers: 12, service: 70ms}
  - {name: forecasts, on_pages: 1, lookups: 10, keys: 4000, zipf: 0.8, by_product: false,
     value: 512B, value_sigma: 0.5, writes_per_second: 150, write_zipf: 0.3, workers: 59, service: 90ms}
