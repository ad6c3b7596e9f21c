package sandbox

import _ "embed"

const (
	// RubyShim is in each sandbox. Ruby loads it, so that Puma does not mind a sleep.
	RubyShim = "/.tidewell.rb"
	// formerNodeShim is empty. An app that an earlier release booted names it in NODE_OPTIONS, and could start no Node without it.
	formerNodeShim = "/.tidewell.cjs"
)

//go:embed ruby_shim.rb
var rubyShim string
