"""An image starts dash by itself, and is given a variable with a dot. The app must see it, or the deploy be refused.
--control: with an underscore.
"""

from common import finished_log, make_image
from lib import CONTROL, Cluster, app, unsure, verdict

variable = "spring_profile=live" if CONTROL else "spring.profile=live"
image = make_image(env=["PATH=/bin"], command=["sh", "-c", "/usr/bin/env; echo has-run"])
c = Cluster(n=1)
deploy = c.tw("deploy", "a", app(), "--image", image, "--no-start", "-e", variable)
if "would drop" in deploy.stderr:
    verdict(False, "the deploy said that the variable would be dropped")
if deploy.returncode != 0:
    unsure(deploy.stderr)
found = variable in finished_log(c)
verdict(not found, f"expected the app to see {variable}; seen: {found}")
