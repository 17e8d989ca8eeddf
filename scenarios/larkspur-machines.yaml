# larkspur.yaml's peak at true value sizes, for forty machines of 32 GB. It fills the caches at the peak
# rate, to be short, loses one server and deploys the rest. Cut the first machine's power at 614 s. See docs/internals/bench.md.
# `ads` and `profile` are sharded, since each sends more than one machine's link may carry.
name: larkspur-machines
seed: 1
servers: 40
cache: 26GB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 10m
duration: 5m
pages_per_second: [[0s, 100], [60s, 1000], [180s, 5000], [300s, 12000]]
products: {count: 1000000, zipf: 1.1}
backends:
  - {name: ads-0, on_pages: 0.25, lookups: 1, keys: 7500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 6.25, workers: 56, service: 3ms, service_sigma: 0.4}
  - {name: ads-1, on_pages: 0.25, lookups: 1, keys: 7500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 6.25, workers: 56, service: 3ms, service_sigma: 0.4}
  - {name: ads-2, on_pages: 0.25, lookups: 1, keys: 7500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 6.25, workers: 56, service: 3ms, service_sigma: 0.4}
  - {name: ads-3, on_pages: 0.25, lookups: 1, keys: 7500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 6.25, workers: 56, service: 3ms, service_sigma: 0.4}
  - {name: ads-4, on_pages: 0.25, lookups: 1, keys: 7500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 6.25, workers: 56, service: 3ms, service_sigma: 0.4}
  - {name: ads-5, on_pages: 0.25, lookups: 1, keys: 7500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 6.25, workers: 56, service: 3ms, service_sigma: 0.4}
  - {name: ads-6, on_pages: 0.25, lookups: 1, keys: 7500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 6.25, workers: 56, service: 3ms, service_sigma: 0.4}
  - {name: ads-7, on_pages: 0.25, lookups: 1, keys: 7500000, zipf: 0.7, by_product: false,
     value: 24KB, value_sigma: 0.5, writes_per_second: 6.25, workers: 56, service: 3ms, service_sigma: 0.4}
  - {name: profile-0, on_pages: 0.4, lookups: 1, keys: 20000000, zipf: 0.8, by_product: false,
     value: 16KB, value_sigma: 0.5, writes_per_second: 50, workers: 68, service: 3ms, service_sigma: 0.4}
  - {name: profile-1, on_pages: 0.4, lookups: 1, keys: 20000000, zipf: 0.8, by_product: false,
     value: 16KB, value_sigma: 0.5, writes_per_second: 50, workers: 68, service: 3ms, service_sigma: 0.4}
  - {name: content, on_pages: 1, lookups: 3, keys: 500000, zipf: 1.1, by_product: false,
     value: 64KB, value_sigma: 0.8, writes_per_second: 2, workers: 76, service: 4ms, service_sigma: 0.5}
  - {name: media, on_pages: 1, lookups: 4, keys: 4000000, zipf: 1.1, by_product: true,
     value: 24KB, value_sigma: 0.7, writes_per_second: 5, workers: 100, service: 4ms, service_sigma: 0.5}
  - {name: catalog, on_pages: 1, lookups: 5, keys: 1000000, zipf: 1.1, by_product: true,
     value: 16KB, value_sigma: 0.6, writes_per_second: 10, workers: 108, service: 5ms, service_sigma: 0.5}
  - {name: sellers, on_pages: 0.9, lookups: 3, keys: 1000000, zipf: 1.1, by_product: false,
     value: 12KB, value_sigma: 0.6, writes_per_second: 5, workers: 52, service: 5ms, service_sigma: 0.5}
  - {name: pricing, on_pages: 1, lookups: 5, keys: 1000000, zipf: 1.0, by_product: true,
     value: 512B, value_sigma: 0.3, writes_per_second: 100, workers: 88, service: 4ms, service_sigma: 0.5}
  - {name: stock, on_pages: 1, lookups: 4, keys: 1000000, zipf: 1.0, by_product: true,
     value: 256B, value_sigma: 0.3, writes_per_second: 500, workers: 104, service: 3ms, service_sigma: 0.5}
  - {name: reviews, on_pages: 1, lookups: 2, keys: 100000, zipf: 0.9, by_product: true,
     value: 56KB, value_sigma: 0.7, writes_per_second: 2, workers: 136, service: 9ms, service_sigma: 0.5}
  - {name: ratings, on_pages: 1, lookups: 3, keys: 1000000, zipf: 1.0, by_product: true,
     value: 1KB, value_sigma: 0.3, writes_per_second: 10, workers: 32, service: 3ms, service_sigma: 0.4}
  - {name: recommendations, on_pages: 1, lookups: 3, keys: 150000, zipf: 0.9, by_product: true,
     value: 40KB, value_sigma: 0.5, writes_per_second: 2, workers: 228, service: 10ms, service_sigma: 0.5}
  - {name: also-bought, on_pages: 0.8, lookups: 3, keys: 150000, zipf: 0.9, by_product: true,
     value: 32KB, value_sigma: 0.5, writes_per_second: 2, workers: 128, service: 8ms, service_sigma: 0.5}
  - {name: facets, on_pages: 1, lookups: 2, keys: 80000, zipf: 0.8, by_product: false,
     value: 48KB, value_sigma: 0.7, writes_per_second: 1, workers: 164, service: 8ms, service_sigma: 0.5}
  - {name: promotions, on_pages: 1, lookups: 3, keys: 500000, zipf: 1.1, by_product: false,
     value: 8KB, value_sigma: 0.6, writes_per_second: 5, workers: 44, service: 6ms, service_sigma: 0.5}
  - {name: shipping, on_pages: 1, lookups: 2, keys: 2000000, zipf: 1.0, by_product: false,
     value: 4KB, value_sigma: 0.4, writes_per_second: 5, workers: 88, service: 7ms, service_sigma: 0.5}
  - {name: tax, on_pages: 1, lookups: 1, keys: 50000, zipf: 1.0, by_product: false,
     value: 1KB, value_sigma: 0.2, writes_per_second: 1, workers: 8, service: 2ms, service_sigma: 0.4}
  - {name: questions, on_pages: 0.7, lookups: 2, keys: 200000, zipf: 0.9, by_product: true,
     value: 24KB, value_sigma: 0.8, writes_per_second: 2, workers: 84, service: 9ms, service_sigma: 0.5}
  - {name: size-guide, on_pages: 0.4, lookups: 1, keys: 200000, zipf: 1.0, by_product: false,
     value: 32KB, value_sigma: 0.5, writes_per_second: 0, workers: 8, service: 4ms, service_sigma: 0.4}
  - {name: loyalty, on_pages: 0.6, lookups: 1, keys: 20000000, zipf: 0.8, by_product: false,
     value: 2KB, value_sigma: 0.3, writes_per_second: 100, workers: 92, service: 3ms, service_sigma: 0.4}
  - {name: translations, on_pages: 1, lookups: 2, keys: 1000000, zipf: 1.2, by_product: false,
     value: 6KB, value_sigma: 0.5, writes_per_second: 1, workers: 8, service: 2ms, service_sigma: 0.4}
events:
  - {at: 460s, for: 45s, every: 70s, slowdown: 5, ramp: 20s,
     backends: [reviews, recommendations, pricing, also-bought, facets, reviews, catalog]}
  - {at: 615s, for: 10m, restart_servers: 1}
  - {at: 625s, for: 5s, deploy_servers: 40, at_a_time: 5}
