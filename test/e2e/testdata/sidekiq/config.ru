require 'rack'
require_relative 'job'

run(lambda do |env|
  query = Rack::Request.new(env).params
  due = Time.now.to_f + query['delay'].to_i
  Job.perform_at(due, query['name'], query['work'].to_i, due)
  [200, {}, []]
end)
