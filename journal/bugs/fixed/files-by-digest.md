# A token for one app could read another app's files by naming their digest.

Status: fixed. Rank B3.

Found at `5369cf9` by the tester of the guards between tenants, a model (`tenants/other_apps_files_by_digest.py`).

**How it showed.** The token deployed a release with the digest that `releases --json` prints for another app, and read the files with `run`.

**Cause.** Bundles are stored by content and shared, and a deploy took any that a node had.

**Fix.** A limited token may deploy a bundle that is among its app's kept releases, or that it has uploaded to the node that it calls within the hour. An upload of a known digest
used to skip the body, which would have made that proof empty, so each token must send the bytes once.

**Cost.** A limited token uploads unchanged files again after an hour, or to another node. A node that restarts between the upload and the deploy asks for the upload again.

**Test.** "files and limits" in `TestALimitedTokenKeepsToWhatIsItsOwn`.
