# Loaded into each Ruby server through RUBYOPT.

# Into a pipe, Ruby would hold printed lines back until it has 8 KB.
$stdout.sync = true

# Etc.nprocessors counts the affinity, which no limit narrows. The library is loaded by its path, so that no version of its gem is chosen.
begin
  listed = ->(ranges) { ranges.scan(/(\d+)(?:-(\d+))?/).sum { |first, last| (last || first).to_i - first.to_i + 1 } }
  online = -> { listed.call(File.read("/sys/devices/system/cpu/online")) }
  if online.call < listed.call(File.binread("/proc/self/status")[/^Cpus_allowed_list:.*/])
    require "rbconfig"
    require File.join(RbConfig::CONFIG["rubyarchdir"], "etc.so")
    Etc.singleton_class.prepend(Module.new { define_method(:nprocessors) { [super(), online.call].min } })
  end
rescue LoadError, StandardError
  # another Ruby, which keeps its own count
end

# The rest does nothing unless Puma runs in cluster mode.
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
