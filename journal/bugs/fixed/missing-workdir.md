# An image whose `WORKDIR` is a folder that the app's own `/data` lacks, does not start.

Status: fixed. Rank C.

**Found by** a model, as a lead, and repeated on the real programs by the fixer of the sandbox, a model.

**How it showed.** With any `WORKDIR` that was in no layer, each boot failed with "enter /no/layer: no such file or directory".

**Cause.** Container runtimes make a missing working folder, so some builders only name it. Our root is read-only, and had just what the layers held.

**Fix.** The client adds the folder as it flattens the image, through the image's links. A `WORKDIR` that is a file is refused there. An image that was uploaded earlier must be deployed again.

**What it could harm.** An image that has the folder is packed as before.

**Second fix.** A folder below `/data` or `/tmp` is made at each start. At first we held back, as that might start an app in an empty folder where its image has files.
It no longer can: such an image is refused, or [its files are copied](../../design/writable-folders.md), or its user has given them up by `--hide`.

**Test.** `TestAWorkingFolderThatIsInNoLayerIsMade`, `TestScratchAndAWorkingFolderAreMadeForEachStart`.
