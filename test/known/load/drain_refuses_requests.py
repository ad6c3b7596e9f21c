"""The home of a busy app with 1.5 GB of fresh memory is drained. --control: the app is small."""

from concurrent.futures import ThreadPoolExecutor

from common import deploy
from lib import CONTROL, Cluster, verdict

c = Cluster(n=4)
deploy(c, "a", heap_mb=1 if CONTROL else 1500)
home = c.home("a")
via, answers = (home + 1) % 4, []
with ThreadPoolExecutor() as pool:
    drain = pool.submit(c.tw, "drain", f"n{home}", via=via)
    while not drain.done():
        answers.append(c.get("a", "/", via=via, timeout=60))
assert drain.result().returncode == 0, drain.result()
failed = [a for a in answers if a.st != 200]
verdict(bool(failed), f"expected an answer to each of {len(answers)} requests; {len(failed)} failed: {failed[:1]}")
