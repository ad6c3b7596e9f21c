"""A program walks a folder, and deletes (or makes a file beside) each entry that it is given. It sleeps half-way.
POSIX has it see every entry that was there throughout exactly once. Control: no sleep.
"""

from common import deploy
from lib import CONTROL, Cluster, verdict

c = Cluster()
run = deploy(c)
boot = run(
    """
    N = 5000; walks, seen = {}, {'delete': [], 'add': []}
    for d in seen:
        os.mkdir(f'/data/{d}')
        for i in range(N): open(f'/data/{d}/job{i:05}', 'w').close()
        walks[d] = os.scandir(f'/data/{d}')
    def step(d, count):
        for _, e in zip(range(count), walks[d]):
            if e.name.endswith('.done'): continue
            seen[d].append(e.name)
            os.unlink(e.path) if d == 'delete' else open(e.path + '.done', 'w').close()
    for d in seen: step(d, 1500)
    out = BOOT"""
)
if not CONTROL:
    c.sleep("a")
if run("out = BOOT") != boot:
    verdict(False, "the app was stopped, not saved")
skipped, repeated = run(
    "[step(d, 10 ** 6) for d in seen]; out = sum(N - len(set(s)) for s in seen.values()), sum(len(s) - len(set(s)) for s in seen.values())"
)
verdict(
    skipped or repeated,
    f"expected each of 5,000 entries once in each walk; {skipped} were skipped, and {repeated} came twice",
)
