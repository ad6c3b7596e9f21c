# `deploy --redis volatile` threw away a file that loads

Status: fixed. Rank A.

**Found by** a tester, a model, on three nodes.

**How it showed.** A follower was short of disk, so Redis exited as it recorded expired keys. The deploy succeeded, and 10,000 entries were gone.

**Cause.** Any exit during a boot was taken for a file that does not load.

**Fix.** The file is given up only if Redis's log says that it refuses the content. It is then kept in a folder `.aside-*` of its volume. After any other exit the deploy fails, and changes nothing.

**Cost.** A file that is kept aside takes its room for good, and no verb reads it.

**Test.** `TestAnExitThatIsNotOverTheFileDoesNotGiveItUp` and `TestAFileThatDoesNotLoadIsKeptUntilADeployGivesItUp` in `internal/host`.
