# With no controller, a drop stayed in its cell

Fixed.

**Found by** an independent, model-run trial of crashes.

**Showed as** 20 of 20 old values in one cell, after confirmed drops in another. The fleet file listed `cells` by name, each server had `--cell` and `--zone`, and no controller ran. Nothing was logged.

**Cause.** A dialler had to give the listener's whole cell name, zone included. A listing by name gives no zone, so those seeds were not dialled.
A test of the fix found two more ways to the same end. Seeds of several zones under one name refused each other. And in a fleet with no name, two cells took each other for different fleets, since their seeds differ.

**Fix.** Every seed in the file is dialled. The dialler takes the whole name from the listener's hello, if the listing is that cell's name or its zone. A server with no controllers accepts a peer whose seeds are any of its own file's listings. The hello is unchanged, so 0.8.0 still links within its cell.

**Test.** `SeededCellsTest.aDropReachesTheOtherCell`.
