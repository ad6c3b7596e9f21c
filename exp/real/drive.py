#!/usr/bin/env python3
"""drive.py seed|more|wakes|six|floor|boot STACK: one JSON line for each checked request. STACK begins with parse, wiki or tryton."""
import base64, fcntl, glob, http.client, json, os, random, shutil, subprocess, sys, time, urllib.parse as U
from concurrent.futures import ThreadPoolExecutor
mode, stack = sys.argv[1:3]
DIR, PORT, N = os.environ["CLUSTER"], int(os.environ["PROXY"]), 40
word = lambda i: "w%012x" % random.Random(i).getrandbits(48)
def turn(): f = open("turn", "w"); fcntl.flock(f, fcntl.LOCK_EX); return f  # one app is timed at once
def tw(*a): return subprocess.run(["tidewell", *a], check=True, capture_output=True, text=True, timeout=200).stdout
status = lambda: json.loads(tw("status", stack, "--json"))
def call(path, body=None, headers={}, method=None):
    c = http.client.HTTPConnection("127.0.0.1", PORT + random.randrange(3), timeout=90)
    t = time.time()
    c.request(method or ("POST" if body else "GET"), path, body, {"Host": stack + ".localhost", **headers})
    r = c.getresponse(); text = r.read().decode()
    return dict(ms=round((time.time() - t) * 1000), code=r.status, text=text, wake=r.getheader("Tidewell-Wake"), timing=r.getheader("Server-Timing"))
def parse(p, b=None, m=None): return call("/parse" + p, b and json.dumps(b), {"X-Parse-Application-Id": "app", "X-Parse-Master-Key": "master", "Content-Type": "application/json"}, m)
def edit(title, text): return call("/api.php", U.urlencode(dict(action="edit", format="json", title=title, text=text, token="+\\")), {"Content-Type": "application/x-www-form-urlencoded"})
def rpc(m, *p):
    h = {"Content-Type": "application/json"}
    if m != "common.db.login": h["Authorization"] = "Session " + open(stack + ".session").read()
    return call("/app/", json.dumps(dict(id=1, method=m, params=p)), h)
q = lambda **k: U.urlencode({n: v if isinstance(v, str) else json.dumps(v) for n, v in k.items()})
ROUTES = dict(  # each returns the answer and a text that it must have
    parse=dict(
        query=lambda i, new: (parse("/classes/Item?" + q(where=dict(n=i))), word(i)),
        aggregate=lambda i, new: (parse("/aggregate/Item?" + q(distinct="text")), word(i)),
        signup=lambda i, new: (parse("/users", dict(username=new, password=new)), "sessionToken"),
        schema=lambda i, new: (parse("/schemas/Item"), '"text":{"type":"String"}'),
        role=lambda i, new: (parse("/roles", dict(name=new, ACL={"*": dict(read=True)})), "objectId"),
        config=lambda i, new: (parse("/config", dict(params={new: i}), "PUT"), '"result":true')),
    wiki=dict(
        view=lambda i, new: (call(f"/index.php?title=P{i}"), word(i)),
        history=lambda i, new: (call(f"/index.php?title=P{i}&action=history"), word(i)),
        search=lambda i, new: (call(f"/index.php?search={word(i)}&fulltext=1"), f'title="P{i}"'),
        changes=lambda i, new: (call("/index.php?title=Special:RecentChanges&limit=50"), f'title="P{i}"'),
        source=lambda i, new: (call(f"/index.php?title=P{i}&action=edit"), word(i)),
        export=lambda i, new: (call(f"/index.php?title=Special:Export/P{i}"), word(i))),
    tryton=dict(
        search=lambda i, new: (rpc("model.party.party.search_read", [["code", "=", f"c{i}"]], 0, None, None, ["name"], {}), word(i)),
        form=lambda i, new: (rpc("model.party.party.fields_view_get", None, "form", {}), "contact_mechanisms"),
        units=lambda i, new: (rpc("model.product.uom.search_read", [], 0, None, None, ["name", "symbol"], {}), "Kilogram"),
        create=lambda i, new: (rpc("model.product.category.create", [dict(name=new)], {}), '"result":['),
        export=lambda i, new: (rpc("model.party.party.export_data_domain", [["code", "=", f"c{i}"]], ["name", "code"], 0, None, None, {}), word(i)),
        preferences=lambda i, new: (rpc("model.res.user.get_preferences", False, {}), "Administrator")))
app = next(a for a in ROUTES if stack.startswith(a)); routes = ROUTES[app]
def cpu(): return [int(x) for l in open("/proc/stat") if l.split()[0][3:] in map(str, os.sched_getaffinity(0)) for x in l.split()[1:9]]
def ask(kind, names):
    def one(name):
        r, want = routes[name](random.randrange(N), word(random.random()))
        text = r.pop("text"); r["right"] = r["code"] < 300 and want in text
        return dict(r, stack=stack, kind=kind, route=name, **({} if r["right"] else dict(text=text[:600])))
    with turn(), ThreadPoolExecutor(6) as pool: before = cpu(); answers = list(pool.map(one, names))
    d = [b - a for a, b in zip(before, cpu())]
    for r in answers: print(json.dumps(dict(r, at=time.strftime("%T"), load=round(os.getloadavg()[0]), steal=round(sum(d[7::8]) / max(sum(d), 1), 2))), flush=True)
def asleep(force=False):
    if force: time.sleep(float(os.environ.get("PAUSE", 12))); tw("sleep", stack)
    while status()["state"] not in ("asleep", "stopped"): time.sleep(2)
    time.sleep(4)  # for the standby's copy, and for `tidelab evict`
def evict_releases():
    for folder, _, files in (w for top in glob.glob(DIR + "/*/releases") for w in os.walk(top)):
        for path in (f"{folder}/{f}" for f in files):
            if not os.path.islink(path): fd = os.open(path, os.O_RDONLY); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED); os.close(fd)
def wake(kind, names):
    if os.environ.get("COLD_RELEASE"): evict_releases(); kind = "colder-" + kind
    ask(kind, names); print(json.dumps(dict(stack=stack, kind="details", details=status().get("details"))), flush=True)
    ask(kind + "-again", names)
if mode in ("seed", "more"):
    if app == "tryton":
        user, session = json.loads(rpc("common.db.login", "admin", dict(password="password123"))["text"])["result"]
        open(stack + ".session", "w").write(base64.b64encode(f"admin:{user}:{session}".encode()).decode())
    for i in range(N) if mode == "seed" else random.sample(range(N, 10**6), 4):
        r = dict(parse=lambda: parse("/classes/Item", dict(n=i, text=word(i))), wiki=lambda: edit(f"P{i}", "Hello " + word(i)),
                 tryton=lambda: rpc("model.party.party.create", [dict(name=word(i), code=f"c{i}")], {}))[app]()
        assert r["code"] < 300 and '"error"' not in r["text"], r
elif mode == "wakes":
    for n, name in enumerate(routes): asleep(n > 0); wake("single", [name])
elif mode == "six":
    asleep(); wake("six", routes)
elif mode == "floor":  # the first time that a new process serves each route
    for name in routes: ask("first", [name])
elif mode == "floor-six":
    ask("first-six", routes)
elif mode == "boot":
    asleep(True)
    for images in glob.glob(f"{DIR}/*/images/{status()['id']}"): shutil.rmtree(images)
    ask("boot", list(routes)[:1])
elif mode == "rest":
    asleep(True)
elif mode == "ask":
    ask(sys.argv[3], sys.argv[4:] or routes)
elif mode == "wake":
    wake("single" if sys.argv[3:] else "six", sys.argv[3:] or routes)
