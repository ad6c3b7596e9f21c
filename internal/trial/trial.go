// Package trial has the switches of an experiment.
package trial

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

var (
	values = map[string]float64{}
	log    *os.File
)

func init() {
	for one := range strings.SplitSeq(os.Getenv("TRIAL"), ",") {
		name, value, has := strings.Cut(one, "=")
		if values[name] = 1; has {
			values[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	if path := os.Getenv("TRIAL_LOG"); path != "" && len(os.Args) > 1 && os.Args[1] == "node" {
		log, _ = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	}
}

// On reports whether a switch is.
func On(name string) bool { return values[name] != 0 }

// Num returns a switch's value.
func Num(name string, usual float64) float64 {
	if value, ok := values[name]; ok {
		return value
	}
	return usual
}

// Log writes a line.
func Log(args ...any) {
	if log != nil {
		fmt.Fprintln(log, append([]any{time.Now().UnixMicro(), os.Getpid()}, args...)...)
	}
}
