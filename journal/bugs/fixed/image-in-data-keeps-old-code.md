# An image with its code in `/data` went on running its first version, though each deploy succeeded.

Status: fixed. Rank B.

**Found by** a tester, a model, with `WORKDIR /data/app` and `VOLUME /data/logs`.

**Cause.** Any `VOLUME` in `/data` made all of the image's `/data` a persisted folder. After one line of the log that was the app's own, and no release changed it.

**Fix.** `deploy` refuses an image whose working folder has files, and lies in `/data` outside every `VOLUME`. `--persist /data` in that deploy says that those files are no code.

A second tester, a model, got past that with no `WORKDIR`, and by following the advice to give that flag. So an image whose command names a program or script there is refused whatever is given.

**Left.** Code in `/data` that neither names, or that the flag has vouched for, is not recognised. `deploy` names its files as put aside.

**Tests.** `TestCodeInDataIsToldFromAVolumesFiles`, `TestAProgramInDataIsFoundByTheCommand`.
