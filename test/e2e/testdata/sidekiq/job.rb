require 'sidekiq'

$stdout.sync = true
Redis.silence_deprecations = true
puts 'worker booted' if Sidekiq.server?

class Job
  include Sidekiq::Worker

  def perform(name, work, due)
    puts "began #{name} #{((Time.now.to_f - due) * 1000).round}"
    sleep work
    puts "ended #{name}"
  end
end
