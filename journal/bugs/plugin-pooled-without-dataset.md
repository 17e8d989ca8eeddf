# A plugged-in source was pooled with no dataset

**Showed as** two servers with different settings serving each other's values. The source also ran on an event loop, and its feed on the timer of a server or relay.

**Cause.** `BackendBuilder` took both precautions, but the fleet file's backends were opened by other code.

**Fix.** `BackendOpener` serves the Java API, the fleet file, edits of that file, and relays. An edit would otherwise have turned pooling back on.

**Cost.** A plugin that names no dataset stops pooling. One that is not marked `NonBlocking` pays a hand-off for each batch, and a second fetch of what it reads within 2 s of a change.

**Test.** `CarelessPluginTest`, all three of whose cases failed before.
