package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/host"
)

type statusVerb struct {
	App    appArg   `embed:""`
	Format jsonFlag `embed:""`
}

func (v *statusVerb) Run(ctx context.Context, api *client.Client) error {
	status, err := api.Status(ctx, v.App.Name)
	if err != nil {
		return err
	}
	if v.Format.JSON {
		return printJSON(status)
	}
	doubts := warnings(status.App)
	if status.Unconfirmed {
		doubts = append(doubts, "no quorum of its replicas answers, so this may be old")
	}
	if needed := slices.DeleteFunc(slices.Clone(status.Replicas), func(node string) bool { return slices.Contains(status.Behind, node) }); len(status.Behind) > 0 && len(needed) == 2 {
		doubts = append(doubts, "no replica to spare: do not stop "+strings.Join(needed, " or "))
	}
	for _, n := range status.Awaited {
		doubts = append(doubts, fmt.Sprintf("%s must vouch for another replica's disk: start it, or give it up for good with `tidewell remove %s`", n.Name, n.ID))
	}
	if status.RolledBack {
		doubts = append(doubts, "a replica's disk HAS GONE BACK IN TIME: going on without the missing replica loses writes, and takes `tidewell recover`")
	}
	redis := "volatile"
	if bytes, durable := status.DiskUsedBytes[app.Cache]; durable {
		redis = fmt.Sprintf("durable, with a file of %d MiB", bytes>>20)
	}
	var rows [][]string
	for _, row := range [][]string{
		{"name", status.Name}, {"account", status.Account}, {"url", status.URL}, {"state", string(status.State)},
		{"failing because", status.Failure}, {"release", "v" + strconv.Itoa(status.Version)},
		{"owner", status.Owner}, {"replicas", strings.Join(status.Replicas, ", ")}, {"behind", strings.Join(status.Behind, ", ")},
		{"short of disk", strings.Join(status.Short, ", ")},
		{"disk", fmt.Sprintf("database %d MiB, /data %d MiB, of %d MiB each",
			status.DiskUsedBytes[app.DB]>>20, status.DiskUsedBytes[app.Web]>>20, status.DiskLimitBytes>>20)},
		{"fork of", describeOrigin(status.Origin)}, {"turned off", listActivities(status.Off)},
		{"redis", redis}, {"archive", describeArchive(status.Archive)}, {"warning", strings.Join(doubts, "; ")},
		{"woken by", strings.TrimSpace(status.WokenBy + " " + status.WokenByRequest)}, {"awake because", status.AwakeBecause},
	} {
		if row[1] != "" {
			rows = append(rows, row)
		}
	}
	for _, part := range app.Parts {
		text := describePart(status.Parts[part], status.Details[part])
		if slices.Contains(status.OutdatedParts, part) {
			text += "; outdated"
		}
		rows = append(rows, []string{string(part), text})
	}
	for _, worker := range status.Workers {
		rows = append(rows, []string{"process " + worker.Name, fmt.Sprintf("%s; restarts: %d", worker.State, worker.Restarts)})
	}
	if !status.NextWake.IsZero() {
		rows = append(rows, []string{"next wake", status.NextWake.Format(time.RFC3339)})
	}
	for _, call := range status.Calls {
		rows = append(rows, []string{"scheduled call", call.String()})
	}
	return printTable(rows)
}

func describeArchive(archived *app.Archived) string {
	if archived == nil {
		return ""
	}
	text := "no point known"
	if archived.Point != 0 {
		text = fmt.Sprintf("point %d of %s", archived.Point, archived.Time.Format(time.RFC3339))
	}
	if archived.Lag > 0 {
		text += fmt.Sprintf("; %v behind", archived.Lag.Round(time.Second))
	}
	if archived.Failure != "" {
		text += "; " + archived.Failure
	}
	return text
}

func describePart(state app.State, detail host.PartStatus) string {
	text := string(state)
	if detail.Origin != "" && !detail.Ready.IsZero() {
		text += fmt.Sprintf("; last start: %s, ready %v after it was needed, %d KiB read, %d faults",
			detail.Origin, detail.Ready.Sub(detail.Asked).Round(100*time.Microsecond), detail.BytesRead>>10, detail.Faults)
	}
	var phases []string
	for _, phase := range detail.Phases {
		phases = append(phases, fmt.Sprint(phase.Name, " ", phase.Took.Round(100*time.Microsecond)))
	}
	if len(phases) > 0 {
		text += " (" + strings.Join(phases, ", ") + ")"
	}
	if detail.Note != "" && state == app.Stopped {
		text += "; " + detail.Note
	} else if detail.Note != "" {
		text += "; earlier: " + detail.Note
	}
	return text
}
