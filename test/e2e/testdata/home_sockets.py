"""Counts requests through sockets and a named pipe in its home. It never deletes a socket."""

import http.server
import os
import socket

os.makedirs(os.path.expanduser("~/run"), exist_ok=True)
os.chdir(os.path.expanduser("~/run"))
listener, kept = socket.create_server("door", family=socket.AF_UNIX), socket.socket(socket.AF_UNIX)
kept.connect("door")
accepted = listener.accept()[0]
inbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
inbox.bind(b"inbox\xff")
if not os.path.exists("pipe"):
    os.mkfifo("pipe")
pipe = os.open("pipe", os.O_RDWR)
os.write(pipe, b"0")
os.sync()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        if self.path == "/crash":
            os._exit(1)
        kept.send(b"%d" % (int(os.read(pipe, 9)) + (self.path == "/count")))
        with socket.socket(socket.AF_UNIX) as fresh:
            fresh.connect("door")
            fresh.send(accepted.recv(9))
        with listener.accept()[0] as end:
            inbox.sendto(end.recv(9), b"inbox\xff")
        body = inbox.recv(9)
        os.write(pipe, body)
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
