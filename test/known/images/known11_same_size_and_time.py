"""A mapped file of a shared folder is replaced, while the app sleeps, by one with the same size and modification
time, as in reproducible builds. The app wakes with the new content behind its old mapping. --control leaves the
sleep out.
"""

import os

from common import booted, c_app, nap, note, ok
from lib import Cluster, app, verdict

shared = app()


def install(text):
    open(shared + "/new", "w").write(text)
    os.utime(shared + "/new", (1, 1))
    os.rename(shared + "/new", shared + "/table")


install("version 1")
c = Cluster(flags=("--share", shared))
c.deploy(
    "a",
    c_app(
        r"""
static char *table;
static void setup(void) { int fd = open("%s/table", O_RDONLY); table = mmap(0, 9, PROT_READ, MAP_PRIVATE, fd, 0); close(fd); }
static void handle(const char *path, char *json) { sprintf(json, "\"%%.9s\"", table); }
"""
        % shared
    ),
    "--idle",
    "10m",
)
boot = ok(c.get("a", "/boot"))
nap(c, "a", 2)
install("version 2")
if booted(c, "a", boot):
    verdict(False, "the app booted: " + note(c, "a"))
got = ok(c.get("a", "/look"))
verdict(got != "version 1", f"expected version 1, got {got}")
