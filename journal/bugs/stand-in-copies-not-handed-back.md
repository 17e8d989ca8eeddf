# A home that crashed was not given the keys that its stand-in held as copies

**Found by** a model-run reading of the pool.

**Showed as** 311 of 311 keys being fetched again by a restarted home, in virtual time, though both its peers held them.

**Cause.** A pass walked only home entries. A server that had read a key for its own pages held it as a copy, and it stayed one while that server stood in for the home.

**Fix.** A pass walks copies too. As before, it offers only the keys of which this server is the first holder.

**Cost.** A pass looks at about a tenth more entries.

**Test.** `DeployTest.aStandInsCopiesGoBackToAHomeThatCrashed`.
