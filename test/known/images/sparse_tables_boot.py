"""An app has allocated tables of 1 GB each, almost untouched, that together are larger than the node's memory. The
kernel joins them into one mapping, which the wake asks for in one call and is refused. The app boots at every wake.
--control leaves the sleep out.
"""

import re

from common import c_app, kept_or_stopped, nap, ok, start
from lib import unsure, verdict

if open("/proc/sys/vm/overcommit_memory").read().strip() != "0":
    unsure("this needs the default overcommit setting")
memory = dict(re.findall(r"(\w+): +(\d+)", open("/proc/meminfo").read()))
count = (int(memory["MemTotal"]) + int(memory["SwapTotal"]) >> 20) + 2
c, boot = start(
    c_app(
        r"""
static char *volatile tables[%d];
static void setup(void) { for (int i = 0; i < sizeof tables / sizeof *tables; i++) (tables[i] = calloc(1, 1 << 30))[0] = 7; }
static void handle(const char *path, char *json) { sprintf(json, "%%d", tables[1][0]); }
"""
        % count
    )
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/look"))
verdict(got != 7, f"expected 7, got {got}")
