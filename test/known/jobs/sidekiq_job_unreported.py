"""An app is put to sleep just after a Sidekiq job began, beside a worker that waits in BRPOP. --control: in BLPOP."""

import time

from lib import CONTROL, Cluster, app, verdict

JOB = """
require 'sidekiq'
class Job
  include Sidekiq::Worker
  def perform = sleep(600)
end
"""
PROCFILE = f"""
web: puma -p $PORT -e production
worker: sidekiq -r ./job.rb
mail: redis-cli {"BLPOP" if CONTROL else "BRPOP"} mail 0
"""
RACK = """
require './job'
run ->(env) { Job.perform_async if env['PATH_INFO'] == '/add'; [200, {}, ['ok']] }
"""

c = Cluster(n=1)
for name in "abc":  # a heartbeat may come between the job and the sleep
    c.deploy(name, app(Procfile=PROCFILE, job_rb=JOB, config_ru=RACK))
    time.sleep(20)
    assert c.until(name, "/add").st == 200
    time.sleep(0.3)
    c.sleep(name)
    if "next_wake" not in c.status(name):
        verdict(True, "expected a wake for the frozen job; there is none")
verdict(False, "each frozen job has a wake")
