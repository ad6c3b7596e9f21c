package replay

import (
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/trace"
)

// Report prints what each policy costs on a machine. It pools the traces of a part, such as "app", under each folder.
func Report(out io.Writer, folders []string, part string, m Machine) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "traces\tpolicy\twakes\tfirst: mean\tp50\tp90\tmax\tnext: p50\tp99\tCPU\tMB\treads\tother faults\tinstalled\tused\t")
	for _, folder := range folders {
		parts, err := readAll(folder, part)
		if err != nil {
			return err
		}
		for _, policy := range Policies {
			costs := make([][]Cost, len(parts))
			var group errgroup.Group
			group.SetLimit(runtime.NumCPU())
			for i, wakes := range parts {
				group.Go(func() error { costs[i] = Run(wakes, policy, m); return nil })
			}
			_ = group.Wait()
			fmt.Fprintf(table, "%s\t%s\t%s\n", filepath.Base(folder), policy, row(slices.Concat(costs...)))
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, "\nWaits are the milliseconds that paging adds. The rest is for the mean wake: CPU in ms, and pages installed and used.")
	return err
}

func readAll(folder, part string) (parts [][]*trace.Wake, err error) {
	err = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != part {
			return err
		}
		wakes, err := trace.Read(path)
		if len(wakes) > 0 {
			parts = append(parts, wakes)
		}
		return err
	})
	if err == nil && len(parts) == 0 {
		err = fmt.Errorf("%s has no traces of the %s: record some with \"tidewell node --trace-wakes\"", folder, part)
	}
	return parts, err
}

func row(costs []Cost) string {
	var first, next []float64
	var sum Cost
	for _, c := range costs {
		first, next = append(first, c.First), append(next, c.Next...)
		sum = Cost{
			First: sum.First + c.First, CPU: sum.CPU + c.CPU, PagesRead: sum.PagesRead + c.PagesRead, Misses: sum.Misses + c.Misses,
			Hits: sum.Hits + c.Hits, Installed: sum.Installed + c.Installed, Used: sum.Used + c.Used,
		}
	}
	n := float64(len(costs))
	text := ""
	for _, figure := range []float64{
		n, sum.First / n / 1000, millisAt(first, 0.5), millisAt(first, 0.9), millisAt(first, 1), millisAt(next, 0.5), millisAt(next, 0.99),
		sum.CPU / n / 1000, sum.PagesRead / n * image.PageSize / (1 << 20), sum.Misses / n, sum.Hits / n, sum.Installed / n, sum.Used / n,
	} {
		text += fmt.Sprintf("%.0f\t", figure)
	}
	return text
}

func millisAt(waits []float64, share float64) float64 {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[int(math.Ceil(share*float64(len(waits))))-1] / 1000
}
