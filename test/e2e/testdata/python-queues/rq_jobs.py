import datetime, os
import redis, rq
import job

queue = rq.Queue(connection=redis.from_url(os.environ["REDIS_URL"]))


def add(delay, *args):
    if delay:
        queue.enqueue_in(datetime.timedelta(seconds=delay), job.run, *args)
    else:
        queue.enqueue(job.run, *args)
