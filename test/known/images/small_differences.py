"""State that a wake changes and that the manual does not list. Each case is set up, and read after one sleep.
--control leaves the sleep out.
"""

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
libc.mmap.restype = ctypes.c_void_p
def lock_held_by_a_mapping():
    fd = os.open('/data/table', os.O_RDWR | os.O_CREAT); os.write(fd, b'x'); fcntl.flock(fd, fcntl.LOCK_EX); libc.mmap(None, 1, 1, 1, fd, ctypes.c_long(0)); os.close(fd)
    yield; yield subprocess.run(['flock', '-n', '/data/table', 'true']).returncode, 1
def bytes_in_a_fifo_between_readers():
    os.mkfifo('/tmp/p'); r = os.open('/tmp/p', os.O_RDONLY | os.O_NONBLOCK); w = os.open('/tmp/p', os.O_WRONLY); os.write(w, b'hello'); os.close(r)
    yield; r = os.open('/tmp/p', os.O_RDONLY | os.O_NONBLOCK); os.close(w); yield os.read(r, 9).decode(), 'hello'
def name_of_a_unix_client():
    l, s = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX); l.bind('/tmp/l'); l.listen(); s.bind('/tmp/c'); s.connect('/tmp/l'); t = l.accept()[0]
    yield; yield t.getpeername(), '/tmp/c'
def socket_options():
    t, u = socket.socket(), socket.socket(type=socket.SOCK_DGRAM); UDP_SEGMENT = 103
    options = (t, 6, socket.TCP_MAXSEG, 1000), (t, 6, socket.TCP_SYNCNT, 2), (u, 0, socket.IP_RECVTOS, 1), (u, 17, UDP_SEGMENT, 500)
    for s, *option in options: s.setsockopt(*option)
    yield; yield [s.getsockopt(level, name) for s, level, name, _ in options], [o[3] for o in options]
def connection_to_a_deferring_listener():
    l = socket.create_server(('127.0.0.1', 9000)); l.setsockopt(6, socket.TCP_DEFER_ACCEPT, 60); s = socket.create_connection(('127.0.0.1', 9000))
    yield; yield s.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), 0
def descriptor_in_a_readiness_signal():
    signal.pthread_sigmask(signal.SIG_BLOCK, [40]); r, w = os.pipe(); fcntl.fcntl(r, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(r, fcntl.F_SETSIG, 40); fcntl.fcntl(r, fcntl.F_SETFL, os.O_ASYNC)
    yield; os.write(w, b'x'); info = ctypes.create_string_buffer(128); libc.sigwaitinfo(struct.pack('16Q', 1 << 39, *[0] * 15), info); yield struct.unpack_from('i', info, 24)[0], r
def ticks_of_a_boot_clock_timer():
    fd = libc.timerfd_create(time.CLOCK_BOOTTIME, 0); libc.timerfd_settime(fd, 0, struct.pack('4q', 1, 0, 1, 0), None)
    yield; yield struct.unpack('Q', os.read(fd, 8))[0] >= 5, True
def number_of_a_removed_watch_is_used_again():
    fd = libc.inotify_init(); old = libc.inotify_add_watch(fd, b'/app', 2); libc.inotify_rm_watch(fd, old); os.read(fd, 99)
    yield; yield libc.inotify_add_watch(fd, b'/etc', 2) == old, False
def id_of_a_removed_segment_is_used_again():
    old = libc.shmget(0, 4096, 0o1600); libc.shmctl(old, 0, None)
    yield; yield libc.shmget(0, 4096, 0o1600) == old, False
cases = [f() for f in list(globals().values()) if getattr(f, '__code__', None) and f.__code__.co_flags & 0x20]
for case in cases: next(case)
def look(): return {case.__name__: next(case) for case in cases}
"""
    )
)
nap(c, "a", 6)
kept_or_stopped(c, "a", boot)
wrong = {
    name: f"expected {want}, got {got}"
    for name, (got, want) in ok(c.get("a", "/look", timeout=20)).items()
    if got != want
}
verdict(bool(wrong), f"{len(wrong)} of 9 cases differ {wrong}")
