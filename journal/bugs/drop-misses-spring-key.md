# A drop of a Spring cache's key reported success and dropped nothing

**Showed.** `tailblame drop products:17` said that every server had heard, and the old value stayed. `explain` said that no server held it.

**Cause.** The cache's key is `{17}`, and nothing told the command so.

**Fix.** A Spring cache tells its server how it spells keys. Text that cannot be one of its keys is taken for a first argument, and the command says what it dropped. A drop takes the argument's whole group, since the method may have more arguments.

A refusal was the other choice. But an argument with a space or an accent is spelt with a hash, which nobody could type.

**Test.** `CacheableSetupTest.anOperatorMayNameAKeyByItsArgument`.
