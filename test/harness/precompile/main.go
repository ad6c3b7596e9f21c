// Command precompile compiles the builds of tidewell that `make test` will ask the harness for.
package main

import (
	"log"

	"tidewell/test/harness"
)

// releases are the earlier commits that those tests run. One that is not listed is compiled when a test needs it.
var releases = []string{"193cba1", "62b2aab3", "53947997", "3674944e"}

func main() {
	if err := harness.Precompile(releases); err != nil {
		log.Fatal(err)
	}
}
