cache: 64MB
pages:
  - {name: product, goal: 150ms, priority: 1, optional: {recommendations: 80ms}}
backends:
  - name: catalog
    type: http
    source:
      url: http://127.0.0.1:${SERVICES_PORT}/catalog/{key}
  - name: prices
    type: http
    source:
      url: http://127.0.0.1:${SERVICES_PORT}/prices/{key}
  - name: recommendations
    type: http
    source:
      url: http://127.0.0.1:${SERVICES_PORT}/recommendations/{key}
