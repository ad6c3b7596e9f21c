package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

const (
	workingStacks = 3
	// longestVisit ends well within the 10 s that a drain or an orderly stop gives.
	longestVisit  = 7 * time.Second
	longestUpload = 4 << 20
)

// linger sends slow requests and uploads, and holds WebSockets open. It leaves the stack time to sleep.
func (d *driver) linger(ctx context.Context, random *rand.Rand, s *stack) {
	repeat(ctx, random, time.Duration(1+3*s.rank)*time.Second, func(ctx context.Context) {
		via, lasts := Pick(random, d.nodes), Between(random, 0, longestVisit)
		call := d.newCall(s, via, Pick(random, mix))
		switch random.IntN(3) {
		case 0:
			call.Lasts = lasts
			d.send(via, call)
		case 1:
			call.UploadBytes, call.UploadTime = 1+random.Int64N(longestUpload>>random.IntN(8)), lasts
			d.send(via, call)
		default:
			ops := make([]witness.Op, 1+lasts/(2*thinking))
			for i := range ops {
				ops[i] = Pick(random, mix)
			}
			d.useSocket(ctx, s, via, ops)
		}
	})
}

// trickle spreads an upload evenly over its time.
type trickle struct {
	io.Reader
	call *history.Call
	sent int64
}

func (t *trickle) Read(p []byte) (int, error) {
	n, err := t.Reader.Read(p)
	if t.sent += int64(n); n > 0 {
		time.Sleep(t.call.Start.Add(t.call.UploadTime * time.Duration(t.sent) / time.Duration(t.call.UploadBytes)).Sub(history.Now()))
	}
	return n, err
}

// giveJobs then leaves the stack alone, so that only the platform can keep it awake or wake it. Some jobs meet a sleep or a move.
func (d *driver) giveJobs(ctx context.Context, random *rand.Rand, s *stack) {
	repeat(ctx, random, 40*time.Second, func(ctx context.Context) {
		via := Pick(random, d.nodes)
		d.send(via, d.newCall(s, via, witness.CacheWrite))
		job := d.newCall(s, via, Pick(random, []witness.Op{witness.HeldJob, witness.DelayedJob}))
		job.Lasts = Between(random, 3*time.Second, 12*time.Second)
		d.send(via, job)
		wait.For(ctx, Between(random, 0, job.Lasts))
		switch random.IntN(3) {
		case 0:
			d.sleep(ctx, via, s)
		case 1:
			d.move(ctx, via, s, random.Int())
		}
	})
}

// publish deploys the static site anew. Its one page names its release.
func (d *driver) publish(ctx context.Context, via *entrance) error {
	release := strconv.FormatInt(d.lastID.Add(1), 10)
	return d.order(&history.Order{Verb: history.Deploy, Target: d.site.name, Release: release}, func() error {
		bundle, err := via.upload(ctx, func(dir string) error {
			page, _ := json.Marshal(witness.Reply{Release: release})
			return os.WriteFile(filepath.Join(dir, "index.html"), page, 0o644)
		})
		if err == nil {
			_, err = via.api.Deploy(ctx, d.site.name, client.Change{Code: &client.Code{Bundle: bundle, Static: app.StaticPages}}, io.Discard)
		}
		return err
	})
}

func (d *driver) getPage(via *entrance) (*http.Response, []byte, error) {
	request, err := http.NewRequest(http.MethodGet, fmt.Sprintf("http://%s/", via.HTTP), nil)
	if err != nil {
		return nil, nil, err
	}
	return d.exchange(request, d.host(d.site.name))
}

func (d *driver) Press(ctx context.Context, random *rand.Rand, name string) {
	d.press(ctx, random, d.stack(name), time.Second/slowestRate, mix...)
}

func (d *driver) Flood(ctx context.Context, random *rand.Rand, name string) {
	const timesTooMany = 8
	_ = d.order(&history.Order{Verb: history.Flood, Target: name}, func() error {
		d.press(ctx, random, d.stack(name), witness.TurnTime/timesTooMany, witness.StandInLine)
		return nil
	})
}

// press sends requests that do not wait for each other until ctx ends, and returns once they have ended too.
func (d *driver) press(ctx context.Context, random *rand.Rand, s *stack, meanGap time.Duration, ops ...witness.Op) {
	var open sync.WaitGroup
	defer open.Wait()
	for wait.For(ctx, Between(random, 0, 2*meanGap)) {
		via := Pick(random, d.nodes)
		call := d.newCall(s, via, Pick(random, ops))
		open.Go(func() { d.send(via, call) })
	}
}
