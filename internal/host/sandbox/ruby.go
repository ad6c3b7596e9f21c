package sandbox

import _ "embed"

// RubyShim is where each sandbox has the file that keeps Puma from killing its
// workers after a long sleep.
const RubyShim = "/.tidewell.rb"

//go:embed ruby_shim.rb
var rubyShim string
