"""An app that exists, with an empty volume, gets an image with a file in /data. --control: in /srv."""

from common import make_image, output_of
from lib import CONTROL, Cluster, app, verdict

path = "/srv/seed" if CONTROL else "/data/seed"
c = Cluster(n=1)
c.deploy("a", app(), "--image", make_image({}), "--no-start")
found = "seeded-rows" in output_of(c, f"/bin/cat {path}", files={path: b"seeded-rows\n"})
verdict(not found, f"expected the app to find the image's {path}; found: {found}")
