# An image whose `WORKDIR` is a folder that the app's own `/data` lacks, does not start.

Status: partly fixed. Rank C.

**Found by** a model, as a lead, and repeated on the real programs by the fixer of the sandbox, a model.

**How it showed.** With any `WORKDIR` that was in no layer, each boot failed with "enter /no/layer: no such file or directory".

**Cause.** Container runtimes make a missing working folder, so some builders only name it. Our root is read-only, and had just what the layers held.

**Fix.** The client adds the folder as it flattens the image, through the image's links. A `WORKDIR` that is a file is refused there. An image that was uploaded earlier must be deployed again.

**What it could harm.** An image that has the folder is packed as before.

**What remains.** A folder below `/data` is hidden by the volume, and the boot's error names it. One below `/tmp` is now [copied](../fixed/image-files-hidden.md).
We did not try making it at each start. That would write to the app's volume, and would start an app in an empty folder where its image has files.

**Test.** `TestAWorkingFolderThatIsInNoLayerIsMade`. `containers/workdir_hidden.py` in `test/known` shows what remains, and is expected to fail.
