package local

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/wait"
)

// notePressure records how far the whole machine fell behind in each second, until ctx ends.
func notePressure(ctx context.Context, record *history.Writer) {
	since, disk, processors := history.Now(), stalled("io"), stalled("cpu")
	for wait.For(ctx, time.Second) {
		p := history.Pressure{Span: history.Span{Start: since, End: history.Now()}, Disk: stalled("io") - disk, Processors: stalled("cpu") - processors}
		since, disk, processors = p.End, disk+p.Disk, processors+p.Processors
		record.Add(history.Entry{Pressure: &p})
	}
}

// stalled returns for how long some task has waited for the resource since the machine booted, or zero if the kernel does not say.
func stalled(resource string) time.Duration {
	text, _ := os.ReadFile("/proc/pressure/" + resource)
	_, total, _ := strings.Cut(string(text), "total=")
	var micros int64
	_, _ = fmt.Sscan(total, &micros)
	return time.Duration(micros) * time.Microsecond
}

// openImage is a descriptor that a node has for a file of a stack's image.
type openImage struct{ descriptor, path string }

// noteHeldImages records for how long each node has had images open of stacks that it does not run.
func (s *strike) noteHeldImages(since map[openImage]history.Time) {
	idle := map[openImage]bool{}
	for _, n := range s.nodes {
		for stack, files := range n.openImages() {
			status, err := s.status(n, stack)
			if err == nil && (status.Owner != n.Name || status.State == app.Asleep || status.State == app.Stopped) {
				for _, file := range files {
					idle[file] = true
				}
			}
		}
	}
	maps.DeleteFunc(since, func(file openImage, _ history.Time) bool { return !idle[file] })
	look := history.Look{At: history.Now()}
	for file := range idle {
		if since[file] == 0 {
			since[file] = look.At
		}
		look.Held = append(look.Held, history.Held{Path: file.path, Since: since[file]})
	}
	s.record.Add(history.Entry{Look: &look})
}

func (n *node) openImages() (byStack map[string][]openImage) {
	byStack = map[string][]openImage{}
	for descriptor, path := range openFiles(n.PID) {
		if inside, isImage := strings.CutPrefix(path, filepath.Join(n.Dir, "images")+"/"); isImage {
			id, _, _ := strings.Cut(inside, "/")
			name := app.ID(id).Name()
			byStack[name] = append(byStack[name], openImage{descriptor, path})
		}
	}
	return byStack
}
