package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/stack/usage"
)

type usageVerb struct {
	Name    string     `arg:"" optional:"" help:"The app's name. Default: the token's own account."`
	Account string     `placeholder:"NAME" help:"Add up an account, with its destroyed apps, in place of one app."`
	Since   moment     `default:"30d" placeholder:"TIME" help:"Start at this time, or this long ago (default: 30d)."`
	Until   moment     `placeholder:"TIME" help:"End before this time."`
	By      string     `placeholder:"STEP" help:"Show a row for each hour, day or month, in UTC."`
	Format  tableFlags `embed:""`
}

func (v *usageVerb) Run(ctx context.Context, api *client.Client) error {
	window, account := usage.Window{Since: v.Since.Time, Until: v.Until.Time}, cmp.Or(v.Account, api.OwnAccount())
	if v.Name != "" && v.Account != "" || v.Name == "" && account == "" {
		return errors.New("give either an app's name or --account NAME")
	} else if v.Name == "" {
		return v.showAccount(ctx, api, account, window)
	}
	found, err := api.Usage(ctx, v.Name, window, v.By)
	if err != nil {
		return err
	}
	if found.Unconfirmed {
		defer fmt.Fprintln(os.Stderr, unconfirmedUsage)
	}
	if v.Format.JSON {
		return printJSON(found)
	} else if v.Format.CSV {
		rows := [][]string{figureNames}
		for _, period := range found.Periods {
			rows = append(rows, exactFigures(found.Name, period))
		}
		if len(found.Periods) == 0 {
			rows = append(rows, exactFigures(found.Name, found.Total))
		}
		return printCSV(rows...)
	}
	rows := [][]string{slices.Concat([]string{"PERIOD (UTC)"}, figureHeads, []string{"PEAK DISK"})}
	add := func(label string, f usage.Figures) {
		rows = append(rows, slices.Concat([]string{label}, showFigures(f), []string{showBytes(f.PeakDiskBytes)}))
	}
	for _, period := range found.Periods {
		add(showPeriod(period), period)
	}
	add("since "+found.Total.Start.Format("2006-01-02 15:04"), found.Total)
	return printTable(rows)
}

const unconfirmedUsage = "some of its replicas do not answer, so the latest counts may be missing"

// showAccount gives a row to each app, or with --by to each of its periods. A CSV has no total, so that its columns add up.
func (v *usageVerb) showAccount(ctx context.Context, api *client.Client, name string, window usage.Window) error {
	found, err := api.AccountUsage(ctx, name, window, v.By)
	if err != nil {
		return err
	}
	if found.Unconfirmed {
		defer fmt.Fprintln(os.Stderr, unconfirmedUsage)
	}
	if v.Format.JSON {
		return printJSON(found)
	}
	exact := [][]string{append(slices.Clip(figureNames), "destroyed")}
	table := [][]string{slices.Concat([]string{"APP", "FROM (UTC)"}, figureHeads, []string{"PEAK DISK", "DESTROYED"})}
	show := func(name string, f usage.Figures, destroyed string) {
		table = append(table, slices.Concat([]string{name, f.Start.Format("2006-01-02 15:04")}, showFigures(f), []string{showBytes(f.PeakDiskBytes), destroyed}))
	}
	for _, line := range found.Apps {
		var destroyed string
		if !line.Destroyed.IsZero() {
			destroyed = line.Destroyed.Format(time.RFC3339)
		}
		if len(line.Periods) == 0 {
			line.Periods = []usage.Figures{line.Total}
		}
		for _, period := range line.Periods {
			exact = append(exact, append(exactFigures(line.Name, period), destroyed))
			show(line.Name, period, destroyed)
		}
	}
	if v.Format.CSV {
		return printCSV(exact...)
	}
	show("(total)", found.Total, "")
	return printTable(table)
}

type topVerb struct {
	By     string     `default:"cpu" help:"Rank by cpu, memory, awake, wakes, requests, errors or disk."`
	Since  moment     `default:"1h" placeholder:"TIME" help:"Start with the hour that has this time, or this long ago (default: 1h)."`
	Limit  int        `short:"n" default:"20" help:"Show this many apps."`
	Format tableFlags `embed:""`
}

func (v *topVerb) Run(ctx context.Context, api *client.Client) error {
	found, err := api.Top(ctx, usage.Window{Since: v.Since.Time}, v.By, v.Limit)
	if err != nil {
		return err
	}
	defer warnOfGaps(found.Lacks)
	if v.Format.CSV {
		rows := [][]string{append(slices.Clip(figureNames), "disk_bytes")}
		for _, u := range found.Items {
			rows = append(rows, append(exactFigures(u.Name, u.Figures), strconv.FormatInt(u.DiskBytes, 10)))
		}
		return printCSV(rows...)
	}
	return printList(jsonFlag{v.Format.JSON}, found.Items, slices.Concat([]string{"NAME"}, figureHeads, []string{"DISK"}), func(u client.AppUsage) []string {
		return slices.Concat([]string{u.Name}, showFigures(u.Figures), []string{showBytes(u.DiskBytes)})
	})
}

var figureHeads = []string{"AWAKE", "CPU", "MEMORY", "PEAK", "WAKES", "REQUESTS", "5XX", "REFUSED", "IN", "OUT"}

func showFigures(f usage.Figures) []string {
	return []string{
		showSeconds(f.AwakeSeconds), showSeconds(f.CPUSeconds), fmt.Sprintf("%.3f GiB-h", f.MemoryMiBSeconds/1024/3600), showBytes(f.PeakMemoryBytes),
		fmt.Sprint(f.Wakes), fmt.Sprint(f.Requests), fmt.Sprint(f.Errors), fmt.Sprint(f.Refused), showBytes(f.BytesIn), showBytes(f.BytesOut),
	}
}

// figureNames are those of the JSON.
var figureNames = []string{
	"name", "start", "end", "awake_seconds", "cpu_seconds", "memory_mib_seconds", "peak_memory_bytes",
	"wakes", "requests", "errors", "refused", "bytes_in", "bytes_out", "peak_disk_bytes",
}

func exactFigures(name string, f usage.Figures) []string {
	cells := []string{name, f.Start.Format(time.RFC3339), f.End.Format(time.RFC3339)}
	for _, number := range []float64{f.AwakeSeconds, f.CPUSeconds, f.MemoryMiBSeconds} {
		cells = append(cells, strconv.FormatFloat(number, 'f', -1, 64))
	}
	for _, count := range []int64{f.PeakMemoryBytes, f.Wakes, f.Requests, f.Errors, f.Refused, f.BytesIn, f.BytesOut, f.PeakDiskBytes} {
		cells = append(cells, strconv.FormatInt(count, 10))
	}
	return cells
}

func showSeconds(seconds float64) string {
	if seconds < 60 {
		return fmt.Sprintf("%.2fs", seconds)
	}
	return (time.Duration(seconds+0.5) * time.Second).String()
}

func showPeriod(f usage.Figures) string {
	switch days := f.End.Sub(f.Start).Hours() / 24; {
	case days < 1:
		return f.Start.Format("2006-01-02 15:04")
	case days == 1:
		return f.Start.Format(time.DateOnly)
	case days <= 31:
		return f.Start.Format("2006-01")
	}
	return f.Start.Format("2006")
}

// showAge is one word, as a script may split a listing at spaces.
func showAge(at time.Time) string {
	switch age := time.Since(at); {
	case at.IsZero():
		return "-"
	case age < time.Minute:
		return fmt.Sprintf("%ds", max(age, 0)/time.Second)
	case age < time.Hour:
		return fmt.Sprintf("%dm", age/time.Minute)
	case age < 48*time.Hour:
		return fmt.Sprintf("%dh", age/time.Hour)
	default:
		return fmt.Sprintf("%dd", age/(24*time.Hour))
	}
}
