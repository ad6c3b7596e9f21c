import threading
import time

counts = {50: 0, 1: 0}


def count(period: int) -> None:
    while not threading.Event().wait(period):
        counts[period] += 1


def app(environ, start_response):
    start_response("200 OK", [])
    return [b"%d %d %d" % (time.monotonic(), counts[50], counts[1])]


for period in counts:
    threading.Thread(target=count, args=[period], daemon=True).start()
