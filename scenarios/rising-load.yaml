# larkspur-quick's fleet with no events, under a load that rises until something breaks.
name: rising-load
seed: 1
servers: 40
cache: 256MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 60s
duration: 120s
pages_per_second: [[0s, 500], [10s, 5000], [30s, 5000], [60s, 12000], [90s, 12000], [180s, 30000]]
products: {count: 125000, zipf: 1.1}
backends:
  - {name: pricing, on_pages: 1, lookups: 5, keys: 125000, zipf: 1.0, by_product: true,
     value: 64B, value_sigma: 0.3, writes_per_second: 100, workers: 104, service: 4ms, service_sigma: 0.5}
  - {name: stock, on_pages: 1, lookups: 4, keys: 125000, zipf: 1.0, by_product: true,
     value: 64B, value_sigma: 0.3, writes_per_second: 500, workers: 116, service: 3ms, service_sigma: 0.5}
  - {name: catalog, on_pages: 1, lookups: 5, keys: 125000, zipf: 1.1, by_product: true,
     value: 1KB, value_sigma: 0.6, writes_per_second: 10, workers: 144, service: 5ms, service_sigma: 0.5}
  - {name: media, on_pages: 1, lookups: 4, keys: 500000, zipf: 1.1, by_product: true,
     value: 1536B, value_sigma: 0.7, writes_per_second: 5, workers: 132, service: 4ms, service_sigma: 0.5}
  - {name: reviews, on_pages: 1, lookups: 2, keys: 12500, zipf: 0.9, by_product: true,
     value: 3584B, value_sigma: 0.7, writes_per_second: 2, workers: 164, service: 9ms, service_sigma: 0.5}
  - {name: ratings, on_pages: 1, lookups: 3, keys: 125000, zipf: 1.0, by_product: true,
     value: 64B, value_sigma: 0.3, writes_per_second: 10, workers: 44, service: 3ms, service_sigma: 0.4}
  - {name: recommendations, on_pages: 1, lookups: 3, keys: 18750, zipf: 0.9, by_product: true,
     value: 2560B, value_sigma: 0.5, writes_per_second: 2, workers: 268, service: 10ms, service_sigma: 0.5}
  - {name: also-bought, on_pages: 0.8, lookups: 3, keys: 18750, zipf: 0.9, by_product: true,
     value: 2KB, value_sigma: 0.5, writes_per_second: 2, workers: 148, service: 8ms, service_sigma: 0.5}
  - {name: facets, on_pages: 1, lookups: 2, keys: 10000, zipf: 0.8, by_product: false,
     value: 3KB, value_sigma: 0.7, writes_per_second: 1, workers: 176, service: 8ms, service_sigma: 0.5}
  - {name: promotions, on_pages: 1, lookups: 3, keys: 62500, zipf: 1.1, by_product: false,
     value: 512B, value_sigma: 0.6, writes_per_second: 5, workers: 60, service: 6ms, service_sigma: 0.5}
  - {name: shipping, on_pages: 1, lookups: 2, keys: 250000, zipf: 1.0, by_product: false,
     value: 256B, value_sigma: 0.4, writes_per_second: 5, workers: 116, service: 7ms, service_sigma: 0.5}
  - {name: tax, on_pages: 1, lookups: 1, keys: 6250, zipf: 1.0, by_product: false,
     value: 64B, value_sigma: 0.2, writes_per_second: 1, workers: 8, service: 2ms, service_sigma: 0.4}
  - {name: sellers, on_pages: 0.9, lookups: 3, keys: 125000, zipf: 1.1, by_product: false,
     value: 768B, value_sigma: 0.6, writes_per_second: 5, workers: 72, service: 5ms, service_sigma: 0.5}
  - {name: content, on_pages: 1, lookups: 3, keys: 62500, zipf: 1.1, by_product: false,
     value: 4KB, value_sigma: 0.8, writes_per_second: 2, workers: 104, service: 4ms, service_sigma: 0.5}
  - {name: questions, on_pages: 0.7, lookups: 2, keys: 25000, zipf: 0.9, by_product: true,
     value: 1536B, value_sigma: 0.8, writes_per_second: 2, workers: 100, service: 9ms, service_sigma: 0.5}
  - {name: size-guide, on_pages: 0.4, lookups: 1, keys: 25000, zipf: 1.0, by_product: false,
     value: 2KB, value_sigma: 0.5, writes_per_second: 0, workers: 12, service: 4ms, service_sigma: 0.4}
  - {name: profile, on_pages: 0.8, lookups: 1, keys: 5000000, zipf: 0.8, by_product: false,
     value: 1KB, value_sigma: 0.5, writes_per_second: 100, workers: 140, service: 3ms, service_sigma: 0.4}
  - {name: loyalty, on_pages: 0.6, lookups: 1, keys: 2500000, zipf: 0.8, by_product: false,
     value: 128B, value_sigma: 0.3, writes_per_second: 100, workers: 96, service: 3ms, service_sigma: 0.4}
  - {name: ads, on_pages: 1, lookups: 2, keys: 7500000, zipf: 0.7, by_product: false,
     value: 1536B, value_sigma: 0.5, writes_per_second: 50, workers: 488, service: 3ms, service_sigma: 0.4}
  - {name: translations, on_pages: 1, lookups: 2, keys: 125000, zipf: 1.2, by_product: false,
     value: 384B, value_sigma: 0.5, writes_per_second: 1, workers: 12, service: 2ms, service_sigma: 0.4}
