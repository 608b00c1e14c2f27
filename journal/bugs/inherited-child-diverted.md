# A child of an earlier run lost its later records at the next fork

An independent model-run test found it.

**Symptom.** A root was reset while an unawaited child ran, continued as new, and was then retried. The child's later records went to the side generation.

**Cause.** Temporal does not terminate a child that the closing run has inherited through a reset. The seed copied the commits of all earlier runs' children, but let only those of its own reset point continue.

**Fix.** `Ancestor` walks from the base run through the earlier forks, and `Survivors` lists the children of each surviving reset run. If that walk ends at an expired run, the 64 children that committed last also continue.

**Cost.** Up to 256 cached history reads and as many descriptions for one fork. The walk skips the continue-as-new and cron runs within a generation.

**Rejected.** The prefix `child/<run>.` for every earlier run. It also admits the children that an earlier reset has discarded, and those of forks on other branches.

**Regression.** A model-run review found that the first fix blocked a fork if a cached reset run had expired, and had a child that was only initiated at its reset point. Such a child now counts as unknown.

**Test.** `ForkTest.childOfAnEarlierRunContinuesInLaterForks`.
