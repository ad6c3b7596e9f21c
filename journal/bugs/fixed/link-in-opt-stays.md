# When a link such as `/opt/node` is pointed at a new version, apps run the old one until the node restarts, and none once it is removed.

Status: fixed. Rank B.

**Found by** a tester, a model, in one trial. `/usr/local/sbin/tt` led through links in `/opt` to `/opt/t-1`. The last link was pointed at `t-2`, and 12 s later the app still ran `t-1`.
With `t-1` removed, the woken app got "not found". `193cba1` ran `t-2` both times. A link inside a shown folder, such as `/opt/u/current`, is followed.

**Cause.** `sandbox.New` calls `runtimesIn` and `linksOn` once, and the template keeps those folders and links. That a restart mends it is from reading.

**Fix.** The template's `/opt` is now a mount of its own. `reshare` searches again, and when the links differ or lead to a new folder, it builds another `/opt` and exchanges the two.
A wake or a boot gets the new one, and a running app has it mounted over its own within a second, without a renewal. A folder that was shown stays while it exists, since apps may run from it.
The search follows every link in four `bin` folders (439 on the test machine), which is too slow for a wake. So a wake searches only if one of a few folders has a new change time: those four, `/opt`, `/etc/alternatives`
and each that holds a known link. Boots, and awake stacks every ten seconds, search regardless.

**Not chosen.** Adding folders and links to the template's root in place. A running app would see the new link before its folder was mounted, and get "not found" in between.

**A second reader**, a model, tried eleven layouts. A chain that passed through `/opt` and ended in `/usr` gave "not found", and a running app waited up to ten seconds for the new folder. Both are mended.

**Also.** `MapsAny` took a list of mappings that it could not read for one without outdated files. Such a stack now counts as outdated.

**Test.** `TestLinksInOptAreFollowedAsTheyChange` and `TestAProcessWhoseMapsCannotBeReadMayMapAnything` in `internal/host/sandbox`, and `TestAnAppOutlivesTheRuntimeThatItStartedFrom` in `internal/host`.
