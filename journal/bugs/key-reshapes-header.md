# A key could override the fixed text of a header

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. With `Cookie: tier=public; locale={locale}`, the locale `de; tier=staff` got the staff price.

**Cause.** A part went into a header as it was, if it was printable.

**Fix.** Beside fixed text, `HeaderTemplate` takes only letters, digits and punctuation that separates nothing in that header.

**Rejected.** Escaping, since each header has its own syntax. RFC 9110's token characters, which allow `&` and `%` but not the `:` or `@` of ordinary ids.

**Test.** `JsonBatchTest.noKeyChangesTheShapeOfAHeader`.

**Cost.** A key with a space, a comma or a quote now fails there, even where it would have been harmless.
