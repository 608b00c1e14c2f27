# A task that started after an interrupt failed the resumed graph

Seed 9107 of the TypeScript differential test found it. An entrypoint started two functional tasks, and the first interrupted the graph before LangGraph had started the second, a subgraph.

The graph's end withdraws its unfinished tries, but this one did not exist yet. The activity's resume then discarded its records so far, and its own check failed the activity without retries.
A resume now withdraws the earlier run's unfinished tries, and those that start later. That must precede its replay: 2 of about 240 runs of that seed failed, and the one that we traced lacked an entry of such a try, which the replay had probably kept. Withdrawing at the try's start also passed, but would lose a short task's records if a later activity resumes.

Seeds 7139, 7484 and 9164 showed a mistake of the test. A subgraph also returns its input, and an update changes that input by ending a step or the graph early. After an update, the test now compares only a subgraph's own labels.
