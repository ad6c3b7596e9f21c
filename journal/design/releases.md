# Releases: archives by digest, and the files that describe an app

Topic: Data and ownership. A release is one archive, named by its digest. Stands: yes.

**Problem.** A process image names its mapped files by size and time, so an app's folder must unpack identically on every replica. A fleet
deploys the same files many times. And uploads come from tenants.

- **One archive, named by its SHA-256.** Storing each file by content would share more between versions, but needs a manifest and a sync
  protocol. With one archive any peer's copy can be verified, and a repeated upload is skipped by `Expect: 100-continue`. The price is that
  a one-line change uploads everything. Neither alternative was measured.
- **Files keep their times.** Zeroing them would let different checkouts share a digest. But web servers build ETags from size and time, so
  an edit that kept the size would be served stale, and Python would distrust its bytecode. Folder times are zeroed.
- **Unpacking goes through `os.Root`,** with `O_EXCL`, so neither a name nor a link leads outside. Files are synced 64 at a time; `syncfs`
  would also wait for every other stack's dirty pages.
- **The client flattens images.** Nodes then need no registry access or credentials, and an image is one more archive.
- **Backups are built on `run`.** They need no server code of their own, pass the gate, and use the `pg_dump` that matches the server.
  `pg_restore --clean` leaves tables that the dump lacks and fails on their foreign keys, so a restore drops the schemas and replays the
  dump in one transaction, whose `COMMIT` is written only if the whole dump was read. A command's input ends only with an explicit end
  mark: a lost connection kills it instead, or `psql` would take half a dump for a whole one.
- **A restore ends with a restart.** At first it only suggested one. A FastAPI app with SQLite in `/data` then acknowledged two writes to its
  deleted database, and the suggested restart lost them. Stopping the app first would also keep it from saving over the restored files as it
  exits, but needs server code and holds requests for the whole restore. It was not built.

## `.env` without a library

`godotenv` 1.5.1 was the plan. Its parser shows three silent misreads: `$NAME` in an unquoted or double-quoted value expands to nothing, so
`pa$SWORD` becomes `pa`; a value that ends in `\"` loses that quote; and in `A=b # x # y` the comment starts at the last `#`. Its errors also
quote the rest of the file, which holds secrets. The parser here is two regular expressions, with those cases as tests.

## What the end-to-end tests caught

The flag parser took `psql NAME -XqAtc QUERY` apart although the arguments were marked as passed through, and `psql` then exited with 0
having run nothing. Arguments for another program are now fenced off with `--` before parsing.

On two cores, `deploy --node` sometimes put the app elsewhere. Making a stack's log returns once a quorum has it, and when the preferred
node was the straggler, the next replica took the deploy. A first deploy now waits up to 2 s for that node.
