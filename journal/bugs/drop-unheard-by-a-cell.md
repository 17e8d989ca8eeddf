# A drop never reached a cell that its server had not heard from

A server that started while cut off from another cell dropped a key. That cell kept the old value, though the server's peers could reach it.

Drops are lodged with deputies for a listener that has fallen silent, or has left. A cell that had never answered was neither.
It now counts as out of reach from the moment that a map names it. If cells can never reach each other, each drop costs two more small messages.

Test: `FleetHomesTest.aDropReachesACellThatItsServerHasNeverHeardFrom`.
