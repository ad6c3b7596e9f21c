import os
import celery
import job

app = celery.Celery(broker=os.environ.get("BROKER", os.environ["REDIS_URL"] + "/2"))
run = app.task(job.run)
if "VISIBILITY" in os.environ:
    app.conf.broker_transport_options = {"visibility_timeout": int(os.environ["VISIBILITY"])}
if "RULE" in os.environ:
    app.conf.beat_schedule = {"hourly": {"task": "job.run", "schedule": 3600}}


@celery.signals.worker_ready.connect
def say_so(**_):
    print("worker is ready")


def add(delay, *args):
    run.apply_async(args, countdown=delay or None)
