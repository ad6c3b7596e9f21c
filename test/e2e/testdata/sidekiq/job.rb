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

class Tick
  include Sidekiq::Worker

  def perform
    puts "began tick #{(Time.now.to_f % 60 * 1000).round}"
  end
end

if ENV['CRON'] && Sidekiq.server?
  require 'sidekiq-cron'
  Sidekiq.options[:cron_poll_interval] = 4 # the default of 30 s makes jobs that late on any host
  Sidekiq::Cron::Job.create(name: 'tick', cron: ENV['CRON'], class: 'Tick')
end
