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

// FallbackDir has the programs that apps expect, and a node may lack. It comes last in PATH, and no image has it.
const FallbackDir = "/.tidewell-bin"

// pythonFallback is for Debian, which has no program of the plain name.
const pythonFallback = "#!/bin/sh\nexec python3 \"$@\"\n"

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
