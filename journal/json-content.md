# What should the lab's values be made of?

The lab's values were random letters, and real ones are JSON. No run could show what compression
would gain. Made-up JSON can easily flatter a compressor, so its ratios were checked against real
product data.

## Options

| option | for | against |
| --- | --- | --- |
| Generate each value from its key and version | No two values share a record. | The driver would generate about a gigabyte of JSON a second to verify its replies. Not built. |
| Ship real rows | Real ratios. | Outside data in the repository. Not built. |
| Slice a text of 1 MB, as for the letters | One comparison verifies a value. | A 64 KB dictionary would hold every small value whole, since slices start within the first 64 KB. Not built. |
| **Slice a catalogue of 16,384 records, about 10 MB** | The same comparison, and a short scan back for the last whole member. | Two large values may overlap, which no compressor of single values can use. |

## Ratios

Each cell is the ratio alone, and then with a 64 KB dictionary that zstd trained on the other half of the values.
zstd ran at level 3. Python's `lz4` and `zstandard` packed each value by itself. The real sets are
`ecommerce/records.json` and `ecommerce-federated/products.json` of Algolia's public `datasets` repository. Their rows were shuffled,
joined and cut to each size.

| | codec | 220 B | 3 KB | 20 KB |
| --- | --- | --- | --- | --- |
| `content: json` | LZ4 | 0.99, 3.49 | 1.67, 2.55 | 2.12, 2.47 |
| | zstd | 1.18, 3.59 | 2.41, 3.74 | 3.17, 3.83 |
| `records.json` | LZ4 | 1.10, 2.01 | 1.71, 2.80 | 2.33, 2.85 |
| | zstd | 1.30, 2.51 | 2.37, 4.29 | 3.37, 4.51 |
| `products.json` | LZ4 | 1.04, 4.79 | 2.48, 5.89 | 4.95, 6.71 |
| | zstd | 1.29, 5.35 | 3.37, 8.61 | 7.18, 10.47 |

The made-up records pack no better than the harder real set, with two exceptions. At 220 B with a dictionary they lie
between the two sets. At 3 KB, zstd alone is 2% better.

A first catalogue had descriptions of 6 to 13 words, and zstd got 2.50 and 3.44 at the two larger sizes. Descriptions of 10 to 17 words
brought that down. `ProductJsonTest` keeps zstd's ratios from rising.

`content: random` was letters until [compression](compression.md#when-to-pack) showed that they shrink.

## What checking costs

Verifying a value of 1,200 B took 370 to 440 ns of processor time, against 130 to 280 ns for letters. That is three runs over 20,000 values, on a busy machine.
So a million lookups a second cost the driver about 0.4 cores.
