# A `docker save` file with a changed byte was deployed and served.

Status: fixed. Rank B.

Found at `5369cf9` by the tester of the clients and connectors, a model (`clients1/damaged_image_file_deploys.py`).

**How it showed.** A file in the image that said `price=100` was served as `price=000`.

**Cause.** The library checks digests only for what it pulls from a registry.

**Fix.** Each layer is hashed as it is read, and compared with the configuration's list; the configuration is compared with the digest in its name. Asking the layer for its digest was the first try, and checks nothing for a compressed layer of a file, which computes it from its content.

**Test.** `TestADamagedImageFileIsRefused`.
