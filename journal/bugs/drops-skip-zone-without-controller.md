# Drops skipped a zone that had lost its controller

**Found by** an independent, model-run test of cells and zones under faults. A zone lost only its route to the controller. Fifteen seconds after a drop elsewhere, it served 200 of 200 old values.

**Cause.** The controller left unheard servers off the map, and the other zones then closed their working links.

**Fix.** An unheard cell stays on the map for ten minutes, and owns no keys. A server also keeps any cell that it still has a link to, since a restarted controller does not remember that cell.

**Test.** `CellPlanTest`.

**Cost.** Servers dial a zone that is gone for ten minutes.
