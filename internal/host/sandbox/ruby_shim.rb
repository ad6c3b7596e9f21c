# Loaded into each Ruby server through RUBYOPT. It does nothing unless Puma runs in cluster mode.
#
# Puma's master kills a worker whose last check-in is a minute old by the wall clock,
# as every worker's is after a sleep. This moves the check-ins on by the time slept,
# which is what the wall clock has gained on the monotonic one.
gain = -> { Process.clock_gettime(Process::CLOCK_REALTIME) - Process.clock_gettime(Process::CLOCK_MONOTONIC) }
gained = gain.call

forgive_sleep = Module.new do
  define_method(:check_workers) do |*arguments|
    slept = gain.call - gained
    gained += slept
    @workers.each { |worker| worker.instance_eval { @last_checkin &&= @last_checkin + slept } } if slept > 1
    super(*arguments)
  end
end

name_of = Module.instance_method(:name) # a class may have a name method of its own
TracePoint.new(:end) do |event|
  next unless name_of.bind(event.self).call == "Puma::Cluster" && event.self.method_defined?(:check_workers)

  event.self.prepend(forgive_sleep)
  event.disable
end.enable
