// This collects its garbage as many times as each line says, and answers with the count of all collections.
// It fails if its own copy of their statistics, which looks much like the runtime's, has changed meanwhile.
package main

import (
	"fmt"
	"runtime"
)

var stats runtime.MemStats

func main() {
	for more := 0; ; {
		before := stats
		if _, err := fmt.Scanln(&more); err != nil {
			return
		} else if stats != before {
			panic("a variable was overwritten")
		}
		for range more {
			runtime.GC()
		}
		runtime.ReadMemStats(&stats)
		fmt.Println(stats.NumGC)
	}
}
