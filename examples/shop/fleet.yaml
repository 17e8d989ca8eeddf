cache: 64MB
controllers: [7400]
relays: [7500]
backends:
  - name: names
    type: postgres
    source:
      url: ${DATABASE_URL}
      user: cache
      query: SELECT id, name FROM products WHERE id = ANY(?)
      watch: {products: id}
  - name: prices
    type: postgres
    source:
      url: ${DATABASE_URL}
      user: cache
      query: SELECT id, cents FROM prices WHERE id = ANY(?)
      watch: {prices: id}
  - name: related
    type: postgres
    source:
      url: ${DATABASE_URL}
      user: cache
      query: SELECT id, ids FROM related WHERE id = ANY(?)
      watch: {related: id}
