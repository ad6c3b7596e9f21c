package sandbox

import (
	_ "embed"

	"tidewell/internal/host/sandbox/javashim"
)

// Each sandbox has these files, which a runtime loads so that it does not mind a sleep.
const (
	RubyShim = "/.tidewell.rb"
	NodeShim = "/.tidewell.cjs"
	JavaShim = "/.tidewell-jvm.so"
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

// javaShim is mapped, so a change to it makes every sleeping JVM boot.
var javaShim = string(javashim.Agent())
