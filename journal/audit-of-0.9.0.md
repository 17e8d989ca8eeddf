# The audit of 0.9.0

Every run of the [audit](../docs/internals/audit.md) on the last builds of 0.9.0 is listed here.
