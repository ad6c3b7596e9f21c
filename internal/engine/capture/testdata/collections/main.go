// This collects its garbage as many times as each line says, and answers with the count of all collections.
package main

import (
	"fmt"
	"runtime"
)

func main() {
	for more := 0; ; {
		if _, err := fmt.Scanln(&more); err != nil {
			return
		}
		for range more {
			runtime.GC()
		}
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		fmt.Println(stats.NumGC)
	}
}
