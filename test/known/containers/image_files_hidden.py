"""An image has a file in /tmp. --control: in /srv."""

from common import output_of
from lib import CONTROL, Cluster, verdict

path = "/srv/seed" if CONTROL else "/tmp/seed"
found = "seeded-rows" in output_of(Cluster(n=1), f"/bin/cat {path}", files={path: b"seeded-rows\n"})
verdict(not found, f"expected the app to find the image's {path}; found: {found}")
