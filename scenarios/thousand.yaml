# Room to grow: 1,000 servers and 100 backends under 20,000 writes a second. Caches, values and pages
# a second are small, so that 60 servers fit on 8 cores. See docs/internals/bench.md.
name: thousand
seed: 1
servers: 1000
cache: 16MB
goal: 150ms
deadline: 500ms
window: 5s
warmup: 40s
duration: 40s
pages_per_second: [[0s, 500], [30s, 1000]]
products: {count: 100000, zipf: 1.1}
backends:
  - {name: b00, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b01, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b02, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b03, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b04, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 64B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b05, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 128B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b06, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 256B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b07, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 512B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b08, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 64B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b09, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 128B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b10, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 256B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b11, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 512B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b12, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b13, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b14, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b15, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b16, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 64B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b17, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 128B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b18, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 256B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b19, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 512B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b20, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 64B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b21, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 128B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b22, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 256B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b23, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 512B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b24, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b25, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b26, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b27, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b28, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 64B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b29, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 128B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b30, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 256B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b31, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 512B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b32, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 64B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b33, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 128B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b34, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 256B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b35, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 512B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b36, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b37, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b38, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b39, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b40, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 64B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b41, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 128B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b42, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 256B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b43, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 512B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b44, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 64B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b45, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 128B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b46, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 256B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b47, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 512B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b48, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b49, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b50, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b51, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b52, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 64B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b53, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 128B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b54, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 256B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b55, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 512B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b56, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 64B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b57, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 128B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b58, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 256B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b59, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 512B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b60, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b61, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b62, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b63, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b64, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 64B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b65, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 128B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b66, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 256B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b67, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 512B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b68, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 64B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b69, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 128B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b70, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 256B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b71, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 512B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b72, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b73, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b74, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b75, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b76, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 64B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b77, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 128B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b78, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 256B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b79, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 512B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b80, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 64B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b81, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 128B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b82, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 256B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b83, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 512B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b84, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b85, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b86, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b87, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b88, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 64B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b89, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 128B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b90, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 256B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b91, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 512B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b92, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 64B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b93, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 128B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b94, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 256B, writes_per_second: 200, workers: 250, service: 6ms}
  - {name: b95, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 512B, writes_per_second: 200, workers: 250, service: 2ms}
  - {name: b96, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 64B, writes_per_second: 200, workers: 250, service: 3ms}
  - {name: b97, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.1, value: 128B, writes_per_second: 200, workers: 250, service: 4ms}
  - {name: b98, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.2, value: 256B, writes_per_second: 200, workers: 250, service: 5ms}
  - {name: b99, on_pages: 0.25, lookups: 2, keys: 100000, zipf: 1.0, value: 512B, writes_per_second: 200, workers: 250, service: 6ms}
events:
  - {at: 40s, for: 15s, every: 20s, slowdown: 5, ramp: 5s, backends: [b03, b42, b81]}
