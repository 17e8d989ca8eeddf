# The run script picks free ports, and passes them in the environment.
cache: 64MB
controllers: ["${CONTROLLER_PORT}"]
relays: ["${RELAY_PORT}"]
backends:
  - name: catalog
    type: postgres
    source:
      url: jdbc:postgresql://127.0.0.1:${POSTGRES_PORT}/postgres
      user: cache
      query: SELECT id, details FROM products WHERE id = ANY(?)
      watch: {products: id}
  - name: stock
    type: redis
    source:
      url: redis://127.0.0.1:${REDIS_PORT}
      prefix: "stock:"
  - name: reviews
    type: http
    source:
      url: http://127.0.0.1:${REVIEWS_PORT}/reviews/{key}
      batch_url: http://127.0.0.1:${REVIEWS_PORT}/batch
      feed_url: http://127.0.0.1:${REVIEWS_PORT}/changes
