# POST /NAME writes a file of that name, syncs it in the way that WAY names, and answers. GET /NAME reads it.
# DELETE /NAME removes it, with no sync.
import ctypes
import http.server
import mmap
import os
import signal
import socket
import socketserver
import struct

libc = ctypes.CDLL(None)
kept = []  # closing a file or a mapping would write its pages back


def sync_range(fd):
    wait_before_write_wait_after = 7
    return libc.sync_file_range(fd, ctypes.c_long(0), ctypes.c_long(0), wait_before_write_wait_after)


def sync_cut_short():
    """Reports whether a signal has ended the call, which C's sync keeps to itself."""
    signal.setitimer(signal.ITIMER_REAL, 20e-6, 20e-6)
    result = libc.syscall(162)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return result != 0


def commit():
    """Commits a transaction, and says so by the log, which waits for nothing."""
    db = socket.create_connection(("127.0.0.1", 5432))
    for kind, body in (b"", b"\0\3\0\0user\0app\0\0"), (b"Q", b"CREATE TABLE stored ()\0"):
        db.sendall(kind + struct.pack(">i", len(body) + 4) + body)
        while not db.recv(4096).endswith(b"Z\0\0\0\5I"):
            pass
    print("committed", flush=True)


signal.signal(signal.SIGALRM, lambda *_: None)
WAYS = {"sync": lambda fd: os.sync(), "syncfs": libc.syncfs, "sync-file-range": sync_range}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        way = os.environ["WAY"]
        fd = self.write()
        if way in WAYS:
            assert not WAYS[way](fd)
        else:
            while not sync_cut_short():
                os.unlink("/data" + self.path)
                os.sync()
                self.write()
        if way == "cut-short-then-commit":
            commit()
            signal.pause()
        self.answer(b"")

    def do_DELETE(self):
        os.unlink("/data" + self.path)
        self.answer(b"")

    def write(self):
        fd = os.open("/data" + self.path, os.O_RDWR | os.O_CREAT)
        os.write(fd, b"written, and ......")
        kept.append(mmap.mmap(fd, 0))
        kept[-1][-6:] = b"mapped"
        return fd

    def do_GET(self):
        path = "/data" + self.path
        self.answer(open(path, "rb").read() if os.path.isfile(path) else b"")

    def answer(self, body):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body)


socketserver.TCPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
