"""An app writes a file in /data, maps it, closes it and makes it read-only. The sleep succeeds, but the wake may
not open the file, and the app boots with no SIGTERM. --control leaves the sleep out.
"""

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
#include <sys/stat.h>
static char *segment;
static void setup(void) {
  unlink("/data/segment"); int fd = open("/data/segment", O_RDWR | O_CREAT, 0644); write(fd, "123", 4);
  segment = mmap(0, 4, PROT_READ, MAP_SHARED, fd, 0); fchmod(fd, 0444); close(fd);
}
static void handle(const char *path, char *json) { strcpy(json, segment); }
"""
    )
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/look"))
verdict(got != 123, f"expected 123, got {got}")
