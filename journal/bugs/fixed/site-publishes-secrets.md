# A site published a server's source, variables or hidden files.

Status: fixed. Rank A.

Found by a tester of builds, a model.

**How it showed.** A Node app with its server in `src` and a page at the top became a site. So did the file behind a linked `.env`, and a hidden file behind any link.

**Cause.** Servers were looked for only at the top, and files were judged by the name that led to them.

**Fix.** All of a folder that would be published is searched for a server. Links are followed before a file is judged.

**Cost.** Pages beside a development server now need `static` in `tidewell.toml`. Each request resolves its path once more.

**Test.** `TestProjectsAreToldApartHoweverTheyWereSaved`, `TestFilesOfVariablesAreFoundBehindLinks`, `TestLinksShowNoHiddenFile`.
