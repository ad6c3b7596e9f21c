"""An image whose /bin/sh is dash has a variable with a dot in its ENV. --control: with an underscore."""

from common import output_of
from lib import CONTROL, Cluster, verdict

variable = "spring_profile=live" if CONTROL else "spring.profile=live"
found = variable in output_of(Cluster(n=1), "/usr/bin/env", env=[variable])
verdict(not found, f"expected the app to see {variable}; seen: {found}")
