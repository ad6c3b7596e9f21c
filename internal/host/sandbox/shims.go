package sandbox

import _ "embed"

// Each sandbox has these files, which a runtime loads so that it does not mind a sleep.
const (
	RubyShim = "/.tidewell.rb"
	NodeShim = "/.tidewell.cjs"
)

var (
	//go:embed ruby_shim.rb
	rubyShim string
	//go:embed node_shim.cjs
	nodeShim string
	// These two follow it in the same file.
	//go:embed next_shim.cjs
	nextShim string
	//go:embed pg_shim.cjs
	pgShim string
)
