# `dev` waited silently on a copied directory

An independent model-run test started `dev` on a `cp -a` of a stopped cluster. It was still unready after 90 s, and had printed no reason.

**Cause.** [Copies](restored-files.md) wait for `cluster restore`, and only the nodes' logs said so.

**Fix.** If every node's directory is an unmarked copy, `dev` exits at once and names that command. It does not mark them itself, because
only the user knows whether the copy is current: `--move` on an old copy hides lost writes, and a restore ends the open streams.

**Test.** `DevCommandTest.refusesACopiedDirectoryUntilItIsMarked`.
