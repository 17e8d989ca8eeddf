# A selected headline kept its old verdict

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** "within the goal" turning red.

**Cause.** Selected text is not updated, so that it can be copied.

**Fix.** A change of verdict is written whatever is selected.

**Cost.** The selection is lost then.

**Test.** "a slowdown is over the goal" in `dashboard.mjs`.
