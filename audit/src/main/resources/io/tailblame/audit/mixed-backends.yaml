  # Processes share nothing unless their sources agree, so they name themselves in a credential,
  # and Tailblame-Dataset says that it does not change the data.
  - name: catalog
    type: http
    refresh: true
    max_fetches: @max_fetches
    source:
      url: @catalog/keys/{key}
      batch_url: @catalog/batch
      feed_url: @catalog/changes
      headers: {Authorization: "${AUDIT_PROCESS} ${AUDIT_PASSWORD}", Tailblame-Dataset: audit}
  - name: accounts
    type: http
    refresh: true
    max_fetches: @max_fetches
    feed: direct
    pool: false
    source:
      url: @accounts/keys/{key}
      batch_url: @accounts/batch
      feed_url: @accounts/changes
      headers: {Authorization: "${AUDIT_PROCESS} ${AUDIT_PASSWORD}", Tailblame-Dataset: audit}
  - name: rates
    type: http
    max_fetches: @max_fetches
    source:
      url: @rates/keys/{key}
      headers: {Authorization: "${AUDIT_PROCESS} ${AUDIT_PASSWORD}", Tailblame-Dataset: audit}
  - name: media
    type: http
    max_fetches: @max_fetches
    source:
      url: @media/keys/{key}
      headers: {Authorization: "${AUDIT_PROCESS} ${AUDIT_PASSWORD}", Tailblame-Dataset: audit}
  - name: stock
    type: redis
    source: {url: "redis://@redis", password: "${AUDIT_PASSWORD}", prefix: "stock:"}
  - name: prices
    type: redis
    feed: direct
    source: {url: "redis://@redis", password: "${AUDIT_PASSWORD}", prefix: "prices:"}
  - name: orders
    type: postgres
    source:
      url: "@postgres"
      user: cache
      password: "${AUDIT_PASSWORD}"
      query: SELECT id, body FROM orders WHERE id = ANY(?)
      watch: {orders: id}
