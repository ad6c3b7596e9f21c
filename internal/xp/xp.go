// Package xp switches variants and logs events, for one experiment.
package xp

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

var variant, path = "," + os.Getenv("VARIANT") + ",", os.Getenv("FLOG")

// On reports whether a variant is chosen.
func On(name string) bool { return strings.Contains(variant, ","+name+",") }

var lines = sync.OnceValue(func() chan []any {
	c := make(chan []any, 1<<16)
	go func() {
		f, _ := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		for range time.Tick(100 * time.Millisecond) {
			var b []byte
			for len(c) > 0 {
				b = fmt.Appendln(b, <-c...)
			}
			_, _ = f.Write(b)
		}
	}()
	return c
})

// Log writes a line.
func Log(a ...any) {
	if path != "" {
		lines() <- append([]any{time.Now().UnixMicro()}, a...)
	}
}
