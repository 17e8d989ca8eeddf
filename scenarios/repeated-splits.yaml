# A third of each zone is cut off from the other servers for 10 s, three times.
# images, sellers, content and accounts have about 4 times the workers that `tailblame ideal` says they need, or more, and the rest 1.8 to 2.1 times.
# The ideal cache knows of no split. It has no slow page, and a miss_ratio of 4.78%.
name: repeated-splits
seed: 1
servers: 42
zones: 3
cache: 12MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 80s
duration: 80s
pages_per_second: [[0s, 60], [45s, 1800]]
products: {count: 40000, zipf: 1.1}
backends:
  - {name: prices, on_pages: 1, lookups: 6, keys: 40000, zipf: 1.05, by_product: true,
     value: 96B, value_sigma: 0.5, writes_per_second: 300, write_zipf: 0.8, workers: 6, service: 7ms}
  - {name: stock, on_pages: 1, lookups: 4, keys: 40000, zipf: 1.15, by_product: true,
     value: 64B, value_sigma: 0.5, writes_per_second: 600, write_zipf: 1.1, workers: 6, service: 6ms}
  - {name: catalog, on_pages: 1, lookups: 6, keys: 40000, zipf: 1.05, by_product: true,
     value: 1536B, value_sigma: 0.5, writes_per_second: 2, workers: 3, service: 6ms}
  - {name: images, on_pages: 1, lookups: 5, keys: 120000, zipf: 1.1, by_product: true,
     value: 2KB, value_sigma: 0.5, writes_per_second: 1, workers: 10, service: 4ms}
  - {name: reviews, on_pages: 1, lookups: 2, keys: 40000, zipf: 0.95, by_product: true,
     value: 4KB, value_sigma: 0.5, writes_per_second: 1, workers: 6, service: 10ms}
  - {name: similar, on_pages: 1, lookups: 3, keys: 40000, zipf: 1.0, by_product: true,
     value: 2KB, value_sigma: 0.5, writes_per_second: 0.5, workers: 5, service: 9ms}
  - {name: delivery, on_pages: 1, lookups: 2, keys: 60000, zipf: 1.0, by_product: false,
     value: 256B, value_sigma: 0.5, writes_per_second: 2, workers: 6, service: 8ms}
  - {name: sellers, on_pages: 0.9, lookups: 3, keys: 15000, zipf: 1.1, by_product: false,
     value: 768B, value_sigma: 0.5, writes_per_second: 1, workers: 4, service: 5ms}
  - {name: content, on_pages: 1, lookups: 4, keys: 8000, zipf: 1.1, by_product: false,
     value: 3KB, value_sigma: 0.5, writes_per_second: 0.3, workers: 4, service: 4ms}
  - {name: accounts, on_pages: 0.8, lookups: 1, keys: 400000, zipf: 0.8, by_product: false,
     value: 768B, value_sigma: 0.5, writes_per_second: 10, workers: 10, service: 3ms}
events:
  - {at: 85s, for: 10s, every: 25s, split_servers: 14}
