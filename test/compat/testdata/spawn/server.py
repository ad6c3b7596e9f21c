"""Counts visits in the worker of a pool that is started by the method in the first argument."""

import itertools
import multiprocessing
import os
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer

visits = itertools.count(1)


def count() -> int:
    return next(visits)


class Counter(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        if self.path == "/count":
            self.wfile.write(b"%d" % pool.apply(count))


if __name__ == "__main__":
    pool = multiprocessing.get_context(sys.argv[1]).Pool(1)
    HTTPServer(("", int(os.environ["PORT"])), Counter).serve_forever()
