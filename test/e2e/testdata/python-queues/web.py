import importlib, os, sys, time, urllib.parse
from wsgiref.simple_server import make_server

queue = importlib.import_module(sys.argv[1] + "_jobs")
print("worker booted")  # as the workers do with it


def serve(request, start):
    asked = dict(urllib.parse.parse_qsl(request["QUERY_STRING"]))
    delay = int(asked["delay"])
    queue.add(delay, asked["name"], int(asked["work"]), time.time() + delay)
    start("200 OK", [])
    return []


make_server("", int(os.environ["PORT"]), serve).serve_forever()
