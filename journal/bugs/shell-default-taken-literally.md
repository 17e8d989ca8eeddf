# `${NAME:-default}` was taken as plain text

**Found by** an independent, model-run test of the operator's tools.

**Showed as** Keys that exist read as "not found" under `prefix: "${TENANT:-shop}:"`, and the text `${TAILBLAME_SECRET:?required}` was accepted as the secret.

**Cause.** Any `${` that was not exactly `${NAME}` was left in place.

**Fix.** It is refused, with both right forms. So is a secret of the form `$(NAME)`.

**Cost.** A file with a literal `${` must now write it as `$${`, as the manual said.

**Test.** `YamlTest.aMistakeIsRefusedWithItsPlaceAndItsFix`.
