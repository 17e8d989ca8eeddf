# A second tier that is provably fresh

This entry is about what the engine does with its log on disk.
