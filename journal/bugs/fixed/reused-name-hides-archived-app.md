# A later app of the same name hid an earlier one in the archive

Status: fixed. Rank A.

**Found by** a tester of the archive, a model, on real nodes.

**How it showed.** An app was destroyed, and its name deployed again. Every restore gave the new, empty app. After a restore that was cut short, the blank app won too, and the verb denied that there was data.

**Cause.** Only the last stack of a name could be chosen.

**Fix.** `--list` shows every stack, `--app` takes an ID, and a restore names those that it passes over. A stack that never had a release is no candidate.

**Test.** `TestEveryAppThatHadANameCanBeRestored`.

**Cost.** A restore first lists each app's objects, 16 apps at a time.
