# Tenants' Redis prefixes were still missed

**Found by** an independent, model-run test of Spring apps, after the fixes to keys and loaders.

**Showed.** 20 of 20 reads gave another tenant's value.

**Cause.** The settings were not read if the app had any `Cache` bean, and a customizer that went through the listed caches found none.

**Fix.** They are read in both cases, at no further cost.

**Test.** `RedisSettingsTest.noTenantGetsAnothersValue`.
