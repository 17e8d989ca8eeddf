# The dashboard hid slow pages, kept an old error, and buried what a move did

**Found by** a model-run test of the dashboard.

**Showed as** three small faults. A picked backend's slow pages opened below the fold with no sign. "Failed to fetch" stayed after the controller was back. A move's reason gave its effect last, after three other clauses.

**Cause.** The page asked again only after its banner of old figures had shown, which takes 3.5 s. The other two were layout.

**Fix.** The header links to the slow pages. A question that got no reply is asked again with the next new frame. A move gives its effect first, with the evidence on a line below.

**Cost.** None.

**Test.** "a click on a blame shows keys" and "a move says what it does, and then why" in `dashboard.mjs`.
