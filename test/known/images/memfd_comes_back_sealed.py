"""A memfd made with MFD_NOEXEC_SEAL, as the kernel's manual advises, is sealed against writes after a wake. If it
is mapped, the app boots. --control leaves the sleeps out.
"""

from common import booted, kept_or_stopped, nap, note, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
MFD_NOEXEC_SEAL = 8
fd = os.memfd_create('buffer', MFD_NOEXEC_SEAL); os.write(fd, b'abc')
def write():
    try: os.write(fd, b'def'); result = 'written'
    except OSError as e: result = e.strerror
    return [result, hex(fcntl.fcntl(fd, fcntl.F_GET_SEALS))]
def map():
    global view; other = os.memfd_create('mapped', MFD_NOEXEC_SEAL); os.ftruncate(other, 4096); view = mmap.mmap(other, 4096)
"""
    )
)
want = ok(c.get("a", "/write"))
nap(c, "a")
kept_or_stopped(c, "a", boot)
got = ok(c.get("a", "/write"))
ok(c.get("a", "/map"))
nap(c, "a")
why = note(c, "a") if booted(c, "a", boot) else ""
verdict(
    got != want or bool(why) and "clean stop" not in why,
    f"expected {want}, got {got}; with a mapped one the app " + (f"booted: {why}" if why else "woke"),
)
