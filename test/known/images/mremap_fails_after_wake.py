"""A buffer is reserved with PROT_NONE, and its halves are opened up, the second by mapping it anew. It is then one
mapping, and mremap grows it. If the app slept half-way, the halves no longer join, and mremap fails with EFAULT.
--control leaves the sleep out.
"""

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
enum { HALF = 4 << 20 }; static char *buffer;
static void setup(void) {
  buffer = mmap(0, 2 * HALF, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); mprotect(buffer, HALF, PROT_READ | PROT_WRITE); memset(buffer, 1, HALF);
}
static void handle(const char *path, char *json) {
  mmap(buffer + HALF, HALF, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0); memset(buffer + HALF, 2, HALF);
  char *grown = mremap(buffer, 2 * HALF, 4 * HALF, MREMAP_MAYMOVE);
  sprintf(json, "\"%s\"", grown == MAP_FAILED ? strerrorname_np(errno) : grown[0] == 1 && grown[HALF] == 2 ? "grown" : "wrong content");
}
"""
    )
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/grow"))
verdict(got != "grown", f"expected grown, got {got}")
