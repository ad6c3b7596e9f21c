package node

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"os"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/requests"
	"tidewell/internal/host/applog"
	"tidewell/internal/host/drain"
)

// lastLinesTime is how long a node that stops waits for its drain.
const lastLinesTime = 3 * time.Second

// openLog makes the node's logger, and its drain if it has one.
func (n *node) openLog() (closeLog func(), err error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(n.config.LogLevel)); err != nil {
		return nil, err
	}
	loggerTo := func(w io.Writer) *slog.Logger {
		return slog.New(slog.NewJSONHandler(w, &slog.HandlerOptions{Level: level}))
	}
	local := loggerTo(os.Stderr)
	if n.logger = local; n.config.LogDrain != "" {
		machine, _ := os.Hostname()
		if n.drain, err = drain.Open(n.config.LogDrain, cmp.Or(n.config.Name, machine), func(err error) {
			local.Warn("the log drain does not take lines", "error", err)
		}); err != nil {
			return nil, err
		}
		n.logger = loggerTo(io.MultiWriter(n.drain, os.Stderr))
		n.metrics.WatchDrain(n.drain.Dropped)
	}
	slog.SetDefault(n.logger)
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), lastLinesTime)
		defer cancel()
		n.drain.Close(ctx)
	}, nil
}

// drainStackLogs must come before any stack runs.
func (n *node) drainStackLogs() {
	if n.drain == nil {
		return
	}
	n.host.Logs().Copy = func(id app.ID, line applog.Line) {
		n.drain.Add(drain.Entry{Time: line.Time, App: id.Name(), Account: id.Account().Name(), Source: line.Source, Text: line.Text})
	}
	n.host.Requests().Copy = func(id app.ID, line applog.Line) {
		if request, ok := requests.Parse(line.Text); ok {
			n.drain.Add(drain.Entry{Time: request.Time, App: id.Name(), Account: id.Account().Name(), Source: line.Source, Request: request})
		}
	}
}
