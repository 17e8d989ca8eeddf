# The instances, the relay and the controller all read this file. The addresses come from ./run.
cache: 64MB
controllers: ["${CONTROLLER}"]
relays: ["${RELAY}"]
backends:
  - name: products # A table. PostgreSQL's own log says which rows have changed.
    type: postgres
    source:
      url: ${DATABASE_URL}
      user: cache
      table: products
      key: id
      columns: [name, related]
      watch: {products: id}

  - name: prices # A JSON service that takes many ids at once, and sends an event for each write.
    type: http
    source:
      url: http://${PRICES}/prices?ids={key...}
      items: prices
      key_field: id
    feed:
      type: kafka
      brokers: ${KAFKA}
      proof: service
      topics: {price-events: $key}
      restores_announced: true # These toy services have no database. Name yours under `database` instead.

  - name: stock # A gRPC service, with events too.
    type: grpc
    source:
      url: grpc://${STOCK}
      method: shop.Stock/Get
      descriptor_set: stock.pb # From protoc --include_imports --descriptor_set_out=stock.pb stock.proto
      request: '{"id": "{key}"}'
      format: json
    feed:
      type: kafka
      brokers: ${KAFKA}
      proof: service
      topics: {stock-events: $key}
      restores_announced: true
