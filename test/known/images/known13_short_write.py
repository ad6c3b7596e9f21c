"""A blocking write to a pipe that is under way at a sleep comes back short, though the program has no signal
handler. The rest of the message is never written. --control leaves the sleep out.
"""

from common import c_app, kept_or_stopped, nap, ok, start
from lib import verdict

c, boot = start(
    c_app(
        r"""
static int ends[2]; static char message[200000]; static atomic_long written;
static void *writer(void *_) { written = write(ends[1], message, sizeof message); close(ends[1]); return 0; }
static void setup(void) { pipe(ends); spawn(writer, 0); }
static void handle(const char *path, char *json) { char piece[4096]; while (read(ends[0], piece, sizeof piece) > 0) {} sprintf(json, "%ld", written); }
"""
    )
)
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/read"))
verdict(got != 200000, f"expected write to return 200000, got {got}")
