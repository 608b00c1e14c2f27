# A surviving child's runs without headers lost their records

An independent model-run test found it.

**Symptom.** With the plugin on only some workflow workers, a child that survived a reset continued as new or started a child. Those runs wrote to the side generation.

**Cause.** The resolver gave each such run the producer `child/<first run id>`, which no prefix of the seed matched.

**Fix.** A seed lists both forms for each running child. A descendant without a header gets its ancestor's prefix, except in a released stream before its first fork.

**Wrong guess.** Listing the running descendants at the fork is not enough, because they can start afterwards. It would also take one request for each child.

**Test.** `ForkTest.runsWithoutHeadersShareTheFateOfTheirAncestorChild`.
