# Breaking links in `/opt` and lasting device numbers

Topic: Tests and measurements. A tester, a model, tried both fixes on second inputs beside `193cba1`; one chain of links broke, and device numbers still change after a restart on a shared machine.

The trials ran on real nodes, in a mount namespace with its own `/opt`. Each also ran on the code before the fix, which failed it, except for the second set of links.

## [Links in `/opt`](../bugs/fixed/link-in-opt-stays.md)

Each layout was seen by a running app, a woken one, a command and a boot.

| Trial | `193cba1` | At `6301cfac` |
|---|---|---|
| A link is repointed: relative, absolute, in a chain, in a subfolder, in `sbin` itself, or one that `--share` names | Follows | Follows |
| A link becomes a folder, or the reverse; it dangles, loops, or goes and comes back; 40 versions in a row | Follows | Follows |
| The folder is unpacked again or swapped, has an odd name, or is a new mount | Follows, but for the mount | Follows |
| The app runs from the folder that is removed | Keeps its memory | Keeps its memory |
| A chain passes through `/opt` and ends in `/usr` | Runs | **Not found.** Fixed in `61bf1caf`, and tried again |
| The old folder goes in the same moment | Right at once | A running app gets "not found" for up to 10 s. `41c30ea8` makes that a second, which was not timed here |

## [Polled files](../bugs/fixed/polled-file-looks-changed.md)

Four stacks, two of them with equal releases, woke in random order. Each compared `stat` and `fstat` of 15 paths, and ran `fs.watchFile` and a polling `tail -F`. The table is for `/app`, `/usr` and a shared folder.

| Between the sleep and the wake | `193cba1` | At `eb53e69b` |
|---|---|---|
| Nothing; a deploy and commands; a dozen new mounts on the machine; 15 s | No change | No change |
| Twins are deployed and one is destroyed; a runtime is installed in `/opt` | Not run | No change |
| A shared file is replaced | Told once | Told once |
| Each stack holds locks | They meet in `/usr` and the shared folder | They do not meet, but for a stack's own commands |
| The node restarts or is killed, while other nodes on the machine make mounts | No change (restart only) | `/app` is the same. **`/usr` and the shared folder changed once**, for 17 of 20 stacks' `/usr` |
| The upgrade from `193cba1` | | The same, and the time of change of `/app` itself |
| A move | `/app` changes | All change, once |

The last three rows are within the limits that the manual states. A restart on a machine with no other node was not tried here. `/etc` and `/tmp` change at each wake in both versions. No content was ever wrong.
