# A Rack app for puma's cluster mode, with one connection in each worker.
require "json"
require "pg"
require "securerandom"

BOOT = SecureRandom.hex
db = nil

run(lambda do |_env|
  db ||= PG.connect(ENV.fetch("DATABASE_URL"))
  row = db.exec(ENV.fetch("VISIT")).first.transform_values(&:to_i)
  visit = { boot: BOOT, worker: Process.pid, now: (Time.now.to_f * 1000).to_i, token: SecureRandom.hex, **row }
  [200, { "Content-Type" => "application/json" }, [JSON.generate(visit)]]
end)
