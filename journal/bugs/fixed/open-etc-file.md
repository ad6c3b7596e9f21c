# An app that has `/etc/hosts` or a similar file open as it sleeps boots at its wake.

Status: fixed. Rank C6.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** The wake said that the file had changed. It also happened by chance, twice in about 200 sleeps.

**Cause.** `host/sandbox/etc.go` writes these files anew for each sandbox, and the restore compares modification times.

**Fix.** The files that a sandbox is given all have one fixed modification time. An image of an earlier release that has one of them open still boots, once.
An open read-only file of up to 256 MB is now also known by its digest, since it had [the mistake of mapped files](../fixed/same-size-and-time.md). The first save and wake on a node read all of it.

**Test.** `TestEachSandboxHasTheSameVersionOfItsOwnFiles` and `TestAnOpenReadOnlyFileIsKnownByItsContent`. The find was `open_etc_hosts_boots`.
