counts = { 50 => 0, 1 => 0 }
counts.each_key { |period| Thread.new { loop { counts[period] += 1 if sleep period } } }
run ->(_) { [200, {}, ["#{Process.clock_gettime(Process::CLOCK_MONOTONIC, :second)} #{counts[50]} #{counts[1]}"]] }
