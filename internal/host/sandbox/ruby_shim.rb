# Loaded into each Ruby server through RUBYOPT. It does nothing unless Puma runs in cluster mode.
#
# Puma's master kills a worker whose last check-in is a minute old by the wall clock,
# as every worker's is after a sleep. It reads one check-in between two looks, so it does
# not help that the workers wake first. This forgives them the time that it was away itself.
now = Time.method(:now) # which an app may replace
looked = nil

forgive_sleep = Module.new do
  define_method(:check_workers) do |*arguments|
    before, looked = looked, now.call
    away = looked - (before || looked)
    if away > (@options[:worker_check_interval] || 5) + 0.5
      @workers.each { |worker| worker.instance_eval { @last_checkin &&= [@last_checkin + away, looked].min } }
    end
    super(*arguments)
  end
end

name_of = Module.instance_method(:name) # a class may have a name method of its own
TracePoint.new(:end) do |event|
  next unless name_of.bind(event.self).call == "Puma::Cluster" && event.self.method_defined?(:check_workers)

  event.self.prepend(forgive_sleep)
  event.disable
end.enable
