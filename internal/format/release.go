package format

import "runtime/debug"

// Release is what the go command took from the checkout: a tag, or a commit and its date.
func Release() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return build.Main.Version
	}
	return "unknown"
}
