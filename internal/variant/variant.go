// Package variant switches between the designs that are timed.
package variant

import (
	"os"
	"strings"
)

func on(name string) bool { return strings.Contains(os.Getenv("VARIANT"), name) }

var Site, Parts, RTT, NoPing, OneRound = on("site"), on("parts"), on("rtt"), on("noping"), on("one")
