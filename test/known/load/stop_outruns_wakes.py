"""A node with 100 awake apps is stopped in order. The other two share one core with four busy loops. --control: there are no loops."""

import atexit
import itertools
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from common import CORES, deploy, pin, steadily
from lib import CONTROL, Cluster, in_memory, verdict

APPS = [f"a{n}" for n in range(100)]

in_memory()
c = Cluster(pre=lambda c: pin(c, [1, 2], CORES[-1:]))
list(ThreadPoolExecutor(3).map(lambda name: deploy(c, name, "--node", "n0"), APPS))
loop = ["timeout", "45", "taskset", "-c", str(CORES[-1]), "sh", "-c", "while :; do :; done"]
loops = [subprocess.Popen(loop, start_new_session=True) for _ in range(0 if CONTROL else 4)]
atexit.register(lambda: [p.terminate() for p in loops])
threading.Timer(2, c.p[0].terminate).start()
names = itertools.cycle(APPS)
answers = steadily(40, 0.1, lambda: c.get(next(names), "/", via=1, timeout=60))
failed = sum(answer.st != 200 for answer in answers)
verdict(failed > 0, f"expected an orderly stop to refuse nothing; {failed} of {len(answers)} requests failed")
