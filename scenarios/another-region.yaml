# Another region fails over to this one. The traffic doubles in 10 s and brings new keys, memory is scarce, and two backends slow threefold.
# images, sellers, content and accounts have 4 times the workers that `tailblame ideal` says they need, and the rest 1.34 to 1.43 times.
# The ideal cache has no window over the goal, 0.012% slow pages, and a miss_ratio of 10.7%.
name: another-region
seed: 1
servers: 42
zones: 3
cache: 5MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 80s
duration: 80s
pages_per_second: [[0s, 60], [40s, 1200], [100s, 1200], [110s, 2400]]
products: {count: 40000, zipf: 1.1}
backends:
  - {name: prices, on_pages: 1, lookups: 6, keys: 40000, zipf: 1.05, by_product: true,
     value: 96B, value_sigma: 0.5, writes_per_second: 300, write_zipf: 0.8, workers: 42, service: 7ms}
  - {name: stock, on_pages: 1, lookups: 4, keys: 40000, zipf: 1.15, by_product: true,
     value: 64B, value_sigma: 0.5, writes_per_second: 600, write_zipf: 1.1, workers: 9, service: 6ms}
  - {name: catalog, on_pages: 1, lookups: 6, keys: 40000, zipf: 1.05, by_product: true,
     value: 1536B, value_sigma: 0.5, writes_per_second: 2, workers: 10, service: 6ms}
  - {name: images, on_pages: 1, lookups: 5, keys: 120000, zipf: 1.1, by_product: true,
     value: 2KB, value_sigma: 0.5, writes_per_second: 1, workers: 25, service: 4ms}
  - {name: reviews, on_pages: 1, lookups: 2, keys: 40000, zipf: 0.95, by_product: true,
     value: 4KB, value_sigma: 0.5, writes_per_second: 1, workers: 37, service: 10ms}
  - {name: similar, on_pages: 1, lookups: 3, keys: 40000, zipf: 1.0, by_product: true,
     value: 2KB, value_sigma: 0.5, writes_per_second: 0.5, workers: 13, service: 9ms}
  - {name: delivery, on_pages: 1, lookups: 2, keys: 60000, zipf: 1.0, by_product: false,
     value: 256B, value_sigma: 0.5, writes_per_second: 2, workers: 14, service: 8ms}
  - {name: sellers, on_pages: 0.9, lookups: 3, keys: 15000, zipf: 1.1, by_product: false,
     value: 768B, value_sigma: 0.5, writes_per_second: 1, workers: 9, service: 5ms}
  - {name: content, on_pages: 1, lookups: 4, keys: 8000, zipf: 1.1, by_product: false,
     value: 3KB, value_sigma: 0.5, writes_per_second: 0.3, workers: 6, service: 4ms}
  - {name: accounts, on_pages: 0.8, lookups: 1, keys: 400000, zipf: 0.8, by_product: false,
     value: 768B, value_sigma: 0.5, writes_per_second: 10, workers: 18, service: 3ms}
events:
  - {at: 100s, backends: [prices], new_keys: 0.3}
  - {at: 100s, backends: [stock], new_keys: 0.3}
  - {at: 100s, backends: [delivery], new_keys: 0.5}
  - {at: 100s, backends: [content], new_keys: 0.3}
  - {at: 100s, backends: [accounts], new_keys: 0.5}
  - {at: 105s, for: 40s, backends: [reviews], slowdown: 3, ramp: 10s}
  - {at: 110s, for: 40s, backends: [prices], slowdown: 3, ramp: 10s}
