package pager

import (
	"fmt"
	"os"
	"runtime"
	"sort"
	"strings"
	"sync/atomic"
	"time"
)

var urgentJobs, ordinaryJobs, demoted atomic.Int64

func init() {
	if len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	runtime.SetBlockProfileRate(100_000)
	go func() {
		for range time.Tick(2 * time.Second) {
			records := make([]runtime.BlockProfileRecord, 4000)
			n, _ := runtime.BlockProfile(records)
			sums := map[string]int64{}
			for _, r := range records[:min(n, len(records))] {
				frames, own, first := runtime.CallersFrames(r.Stack()), false, ""
				for more := true; more; {
					var f runtime.Frame
					f, more = frames.Next()
					if first == "" && strings.HasPrefix(f.Function, "tidewell") {
						first = f.Function[strings.LastIndex(f.Function, "/")+1:]
					}
					own = own || strings.Contains(f.Function, "(*space).serve") || strings.Contains(f.Function, "(*space).fault")
				}
				if own {
					sums[first] += r.Cycles / 3e6
				}
			}
			var lines []string
			for name, ms := range sums {
				lines = append(lines, fmt.Sprintf("%05d:%s", ms, name))
			}
			sort.Sort(sort.Reverse(sort.StringSlice(lines)))
			_ = os.WriteFile(fmt.Sprint("/var/tmp/block-", os.Getpid()), fmt.Appendln(nil, urgentJobs.Load(), "urgent", ordinaryJobs.Load(), "ordinary", demoted.Load(), "demoted", lines[:min(6, len(lines))]), 0o644)
		}
	}()
}
