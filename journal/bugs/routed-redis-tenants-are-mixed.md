# Tenants whom Redis's connections or key converters kept apart shared values

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 20 of 20 reads gave another tenant's customer.

**Cause.** Only the prefix, the serializer and the writer were checked for the app's code.

**Fix.** Connection factories and key converters are checked too. Redisson's factory is trusted, but was not run.

**Cost.** An app with a harmless factory or converter of its own stores nothing until it sets `spring.cache.type=caffeine`, as the log says.

**Test.** `RedisSettingsTest.noTenantGetsAnothersValue`.
