package local

import (
	"context"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/machine"
	"tidewell/internal/wait"
)

// NotePressure records, until stop, how long this process and those that it starts from now on have waited in each second.
func NotePressure(record *history.Writer) (stop func() error, err error) {
	gauge, err := machine.NewGauge()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var noting sync.WaitGroup
	noting.Go(func() {
		since, before := history.Now(), gauge.Read()
		for more := true; more; {
			more = wait.For(ctx, time.Second)
			now := gauge.Read()
			p := history.Pressure{Span: history.Span{Start: since, End: history.Now()}, Disk: now.Disks - before.Disks, Processors: now.Processors - before.Processors}
			p.Own = now.Own - before.Own
			p.Others = max(0, now.Taken-before.Taken-p.Own)
			since, before = p.End, now
			record.Add(history.Entry{Pressure: &p})
		}
	})
	return func() error {
		cancel()
		noting.Wait()
		return gauge.Close()
	}, nil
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
