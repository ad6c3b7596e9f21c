package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/front/route"
	"tidewell/internal/front/upstream"
	"tidewell/internal/host/applog"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

// A stack's output stays on the node where it was written, so every replica is read.
// One that leaves gives its lines to its successor, which keeps them apart: they are nothing new to a follower.

const (
	// logReadsPerToken bounds the logs that a node holds in memory for one caller. Further reads wait.
	logReadsPerToken = 4
	logWriteBytes    = 64 << 10
	// catchUpLines is how far back a follower looks when it connects to a node.
	catchUpLines = 2000
	// followGap is how often a follower looks for new replicas, and retries lost ones.
	followGap = time.Second
)

var errNoSuchLog = errors.New("the node keeps no such log")

// logCursor is the last line that was read from one node: the count-th of its time.
type logCursor struct {
	time  time.Time
	count int
}

// advance moves the cursor to the next line.
func (c *logCursor) advance(line applog.Line) {
	if !line.Time.Equal(c.time) {
		*c = logCursor{time: line.Time}
	}
	c.count++
}

func (c logCursor) after(other logCursor) bool {
	return c.time.After(other.time) || c.time.Equal(other.time) && c.count > other.count
}

// logView is one of a stack's two logs, or a part of it.
type logView struct {
	folder string // of the path at which a replica serves it
	filter string // more of the query
	// encode returns what the client gets for a line.
	encode func(applog.Line) any
	// arrange, if set, puts stored lines in another order than that of their writing.
	arrange func([]applog.Line)
}

var outputView = logView{folder: "logs", encode: func(line applog.Line) any { return line }}

func (v logView) target(id app.ID, tail int, option string) string {
	return fmt.Sprintf("/%s/%s?tail=%d&%s&%s", v.folder, id, tail, option, v.filter)
}

func (a *API) logs(w http.ResponseWriter, r *http.Request) error { return a.showLog(w, r, outputView) }

func (a *API) showLog(w http.ResponseWriter, r *http.Request, view logView) error {
	count, err := strconv.Atoi(r.FormValue("lines"))
	if err != nil || count < 0 || count > client.MaxLogLines {
		return failure(http.StatusBadRequest, "bad number of lines %q: use 0 to %d", r.FormValue("lines"), client.MaxLogLines)
	}
	home, err := a.namedApp(r)
	if err != nil {
		return err
	}
	done, err := a.logReads.await(r.Context(), callerOf(r).withTeam(), logReadsPerToken)
	if err != nil {
		return err
	}
	done = sync.OnceFunc(done)
	defer done()
	if wantsJSON(r) {
		lines, _ := a.storedLines(r.Context(), view, home, count)
		all := make([]any, len(lines))
		for i, line := range lines {
			all[i] = view.encode(line)
		}
		return Answer(w, all, nil)
	}
	return streamed(w, func(events *client.EventWriter) (client.End, error) {
		lines, cursors := a.storedLines(r.Context(), view, home, count)
		err := view.write(events.Stdout(), lines)
		if done(); err == nil && r.FormValue("follow") == "true" {
			err = a.follow(r.Context(), view, home, cursors, events.Stdout())
		}
		return client.End{}, err
	})
}

// storedLines returns the last lines from all replicas in order of time, followed by
// a line for each replica that could not be read, and for each fork.
func (a *API) storedLines(ctx context.Context, view logView, home *route.Home, count int) (lines []applog.Line, cursors map[peer.ID]*logCursor) {
	cursors = map[peer.ID]*logCursor{}
	stored, failures := make([][]applog.Line, len(home.Replicas)), make([]error, len(home.Replicas))
	inherited, tail := make([][]applog.Line, len(home.Replicas)), max(count, catchUpLines)
	var reads sync.WaitGroup
	for i, node := range home.Replicas {
		cursor := &logCursor{}
		cursors[node] = cursor
		reads.Go(func() {
			failures[i] = a.readLog(ctx, node, view.target(home.ID, tail, ""), func(line applog.Line) {
				stored[i] = append(stored[i], line)
				cursor.advance(line)
			})
			if failures[i] == nil { // an earlier release ignores the option, and repeats its own
				failures[i] = a.readLog(ctx, node, view.target(home.ID, tail, "inherited=true"), func(line applog.Line) {
					inherited[i] = append(inherited[i], line)
				})
			}
		})
	}
	reads.Wait()
	lines = applog.Merge(slices.Concat(stored, inherited)...)
	if lines = lines[max(0, len(lines)-count):]; view.arrange != nil {
		view.arrange(lines)
	}
	for i, node := range home.Replicas {
		if failures[i] != nil {
			why := "does not answer, so any lines written there are missing"
			if errors.Is(failures[i], errNoSuchLog) {
				why = "runs an earlier release, which logs no requests"
			}
			text := fmt.Sprintf("node %s %s", a.Cluster.Members.Name(node), why)
			lines = append(lines, applog.Line{Time: time.Now(), Source: applog.Platform, Text: text})
		}
	}
	for _, fork := range a.forksOf(home.ID) {
		lines = append(lines, applog.Line{Time: time.Now(), Source: applog.Platform, Text: fork.Warning()})
	}
	return lines, cursors
}

// follow writes new lines from wherever the stack runs, until ctx ends or it is destroyed.
func (a *API) follow(ctx context.Context, view logView, home *route.Home, cursors map[peer.ID]*logCursor, out io.Writer) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reading sync.Map // peer.ID: its reader has the node's cursor to itself
	for id := home.ID; ; {
		for _, node := range home.Replicas {
			if _, busy := reading.LoadOrStore(node, true); busy {
				continue
			}
			if cursors[node] == nil {
				cursors[node] = &logCursor{}
			}
			shown := cursors[node]
			readers.Go(func() {
				defer reading.Delete(node)
				at, caughtUp := logCursor{}, false
				_ = a.readLog(ctx, node, view.target(id, catchUpLines, "follow=true"), func(line applog.Line) {
					at.advance(line)
					if caughtUp = caughtUp || at.after(*shown); caughtUp {
						*shown = at
						if view.write(out, []applog.Line{line}) != nil {
							cancel()
						}
					}
				})
			})
		}
		if !wait.For(ctx, followGap) {
			return ctx.Err()
		}
		if fresh, err := a.Router.Refresh(ctx, id.Name()); errors.Is(err, route.ErrNoApp) || err == nil && fresh.ID != id {
			return nil
		} else if err == nil {
			home = fresh
		}
	}
}

func (v logView) write(w io.Writer, lines []applog.Line) error {
	var encoded bytes.Buffer
	for i, line := range lines {
		_ = json.NewEncoder(&encoded).Encode(v.encode(line)) // strings, numbers and a time always encode
		if encoded.Len() >= logWriteBytes || i == len(lines)-1 {
			if _, err := encoded.WriteTo(w); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *API) readLog(ctx context.Context, node peer.ID, target string, each func(applog.Line)) error {
	req := &http.Request{Method: http.MethodGet, RequestURI: target, Host: forwardService}
	return a.callPeer(ctx, node, req, func(_ context.Context, resp *upstream.Response) error {
		if resp.StatusCode == http.StatusNotFound {
			return errNoSuchLog
		} else if resp.StatusCode != http.StatusOK {
			return fmt.Errorf("read log: %s", resp.Status)
		}
		return client.ReadLogLines(resp, each)
	})
}

// serveLogs reads this node's part of a stack's log for another node.
func (a *API) serveLogs(w http.ResponseWriter, r *http.Request) error {
	return serveLog(w, r, a.Host.Logs(), nil)
}

func serveLog(w http.ResponseWriter, r *http.Request, logs *applog.Store, only func(applog.Line) bool) error {
	tail, _ := strconv.Atoi(r.FormValue("tail"))
	query := applog.Query{Tail: tail, Follow: r.FormValue("follow") == "true", Only: only}
	if r.FormValue("inherited") == "true" {
		lines, err := logs.Inherited(app.ID(r.PathValue("id")))
		if err != nil {
			return err
		}
		return outputView.write(w, query.Among(lines))
	}
	return sendLog(r.Context(), w, logs, app.ID(r.PathValue("id")), query)
}

// sendLog breaks its response off if it fails after a line, since the rest would pass for the whole.
func sendLog(ctx context.Context, w http.ResponseWriter, logs *applog.Store, id app.ID, query applog.Query) error {
	begun := false
	err := logs.Read(ctx, id, query, func(lines []applog.Line) error {
		begun = true
		return errors.Join(outputView.write(w, lines), http.NewResponseController(w).Flush())
	})
	if err != nil && begun {
		panic(http.ErrAbortHandler)
	}
	return err
}
