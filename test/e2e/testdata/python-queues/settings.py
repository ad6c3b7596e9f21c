import os

SECRET_KEY = "test"
INSTALLED_APPS = ["django_rq"]
RQ_QUEUES = {"default": {"URL": os.environ["REDIS_URL"]}, "mail": {"URL": os.environ["REDIS_URL"]}}
