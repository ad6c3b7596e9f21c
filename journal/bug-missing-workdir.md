# An image whose `WORKDIR` was in no layer did not start.

Status: fixed. Rank C.

**Found by** a model, as a lead, and repeated on the real programs by the fixer of the sandbox, a model.

**How it showed.** Each boot failed with "enter /no/layer: no such file or directory".

**Cause.** Container runtimes make a missing working folder, so some builders only name it. Our root is read-only, and had just what the layers held.

**Fix.** The client adds the folder as it flattens the image, through the image's links. A `WORKDIR` that is a file is refused there. An image that was uploaded earlier must be deployed again.

**What it could harm.** An image that has the folder is packed as before. A folder below `/data` or `/tmp` is still [hidden](bug-image-files-hidden.md), and the boot's error names it.

**Test.** `TestAWorkingFolderThatIsInNoLayerIsMade`.
