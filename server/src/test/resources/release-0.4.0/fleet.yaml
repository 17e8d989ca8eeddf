# A fleet file of version 1. Do not edit.
version: 1
cache: 32GB
goal: 120ms
deadline: 400ms
policy: robinhood
observe_only: true
pool: true
controllers: [7400]
cells: {east: [7300, 7301]}
relays: [7500]
secret: not-a-secret-0123456789
max_connections: 500
backends:
  - name: reviews
    type: http
    source:
      url: http://reviews.example/reviews/{key}
      batch_url: http://reviews.example/batch
      feed_url: http://reviews.example/changes
      headers: {Authorization: Bearer none}
      connections: 32
    feed: direct
    deadline: 200ms
    max_fetches: 100
    fetch_lifetime: 5s
    pool: false
    refresh: false
    pin: 12.5%
  - name: catalog
    type: postgres
    source:
      url: jdbc:postgresql://db.example/shop
      user: cache
      password: none
      query: SELECT id, name FROM products WHERE id = ANY(?)
      watch: {products: id}
      publication: shop
      connections: 2
    feed: relay
    floor: 5%
    ceiling: 50%
    static_share: 30%
  - name: stock
    type: redis
    source:
      url: redis://stock.example:6379/0
      user: cache
      password: none
      prefix: "stock:"
      connections: 2
    feed: none
