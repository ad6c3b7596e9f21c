# POST /NAME writes a file of that name, syncs it in the way that WAY names, and answers. GET /NAME reads it.
import ctypes
import http.server
import mmap
import os
import socketserver

libc = ctypes.CDLL(None)
kept = []  # closing a file or a mapping would write its pages back


def sync_range(fd):
    wait_before_write_wait_after = 7
    return libc.sync_file_range(fd, ctypes.c_long(0), ctypes.c_long(0), wait_before_write_wait_after)


WAYS = {"sync": lambda fd: os.sync(), "syncfs": libc.syncfs, "sync-file-range": sync_range}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        fd = os.open("/data" + self.path, os.O_RDWR | os.O_CREAT)
        os.write(fd, b"written, and ......")
        kept.append(mmap.mmap(fd, 0))
        kept[-1][-6:] = b"mapped"
        assert not WAYS[os.environ["WAY"]](fd)
        self.answer(b"")

    def do_GET(self):
        path = "/data" + self.path
        self.answer(open(path, "rb").read() if os.path.isfile(path) else b"")

    def answer(self, body):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body)


socketserver.TCPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
