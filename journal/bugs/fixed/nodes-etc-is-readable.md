# Every app could read the node's `/etc` and `/opt`.

Status: fixed. Rank B.

**How it showed.** The manual said so, and asked for mode 0600 on secrets. But `npmrc`, `pip.conf`, `environment`, APT's sources and agents' folders hold tokens, and are usually open to all.

**Fix.** A list names what runtimes read in `/etc`. The node keeps a copy of that in memory, less what is not open to all, and brings it up to date before each boot and command, and every 10 s while a stack is awake.
Of `/opt` it shows the folders whose programs are linked into the system's. `--share` adds to both.

| Considered | Why not |
|---|---|
| Whiteouts over the rest | A file that is added later would show in every running sandbox |
| A mount for each entry | Some thirty more mounts a sandbox, and one on a file comes off when the file is replaced, as `ld.so.cache` is |
| Showing whatever `/usr` links to in `/etc` | On Debian that includes `environment` and Redmine's database settings |

**What it could harm.** A program that needs an unlisted file fails until the operator shares it. An earlier image that has such a file open boots.

**Tests.** `TestOfEtcAppsSeeOnlyWhatRuntimesNeedAndWhatIsShared`, `TestTheCopyOfEtcHasWhatIsNeededAndOpenToAll`, `TestOfOptOnlyInstalledRuntimesAreShown`.
