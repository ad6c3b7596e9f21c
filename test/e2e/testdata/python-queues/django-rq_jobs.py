import os

os.environ["DJANGO_SETTINGS_MODULE"] = "settings"

import django, django_rq
import rq_jobs

django.setup()
rq_jobs.queue = django_rq.get_queue("mail")
add = rq_jobs.add
