package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
	"tidewell/internal/wait"
)

const (
	replicasAtOnce = 6
	// oneReplicaTimeout frees a turn for other stacks. The replica is tried again later.
	oneReplicaTimeout = time.Minute
)

// auditReplicas makes each replica of each stack its home in turn, and seeks every acknowledged write there. An image
// would bring the rows along in PostgreSQL's memory, so all nodes prepare for a reboot: each home then boots from its own files.
func (p *player) auditReplicas(ctx context.Context, stacks []bench.Kept) error {
	checks := map[string]func(context.Context) error{}
	for _, k := range stacks {
		checks[k.Name] = func(ctx context.Context) error { return p.part.Seek(ctx, k) }
	}
	if run, err := history.Load(p.historyPath()); err == nil { // a machine that met a fault drove no load
		for name, audit := range run.Audits {
			checks[name] = func(ctx context.Context) error { return p.compareRows(ctx, name, audit.Contents) }
		}
	}
	p.count(stacksDue, len(checks))

	var audits errgroup.Group
	var mu sync.Mutex
	var failures error
	audits.SetLimit(max(replicasAtOnce, len(checks)/10)) // so a machine with a ward takes no longer
	for name, check := range checks {
		audits.Go(func() error {
			passed, err := p.throughEachReplica(ctx, name, check)
			if p.count("replicas that had every acknowledged write", passed); err == nil {
				p.count(stacksPassed, 1)
				return nil
			} else if errors.Is(err, bench.ErrBadRows) {
				p.count(replicasWrong, 1)
			}
			fmt.Fprintln(p.progress, name, "failed its audit:", err)
			mu.Lock()
			defer mu.Unlock()
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			return nil
		})
	}
	_ = audits.Wait()
	if len(stacks) > 0 {
		failures = errors.Join(failures, p.tryAudit(ctx, stacks[0], checks[stacks[0].Name]))
	}
	return failures
}

func (p *player) prepareReboot(ctx context.Context) {
	var calls errgroup.Group
	for _, n := range p.Nodes {
		calls.Go(func() error { return p.api.StopForReboot(ctx, n.Name, io.Discard) })
	}
	if err := calls.Wait(); err != nil { // its later sleeps are stops all the same
		fmt.Fprintln(p.progress, "prepare for a reboot:", err)
	}
}

// tryAudit shows that the audit can fail: it takes a row from a stack that has been audited, and audits it again.
func (p *player) tryAudit(ctx context.Context, k bench.Kept, check func(context.Context) error) error {
	if err := p.part.PlantLoss(ctx, k); err != nil {
		return fmt.Errorf("plant a loss: %w", err)
	}
	_, err := p.throughEachReplica(ctx, k.Name, check)
	if !errors.Is(err, bench.ErrBadRows) {
		return errors.Join(fmt.Errorf("the loss that was planted in %s was not found", k.Name), err)
	}
	p.count("planted losses that the audit found", 1)
	return nil
}

// throughEachReplica repeats a step that fails, but never a check that has found a loss.
// It returns how many replicas passed.
func (p *player) throughEachReplica(ctx context.Context, name string, check func(context.Context) error) (int, error) {
	var passed []string
	for failures := 0; ; {
		status, err := p.api.Status(ctx, name)
		if err == nil {
			left := slices.DeleteFunc(status.Replicas, func(node string) bool { return slices.Contains(passed, node) })
			if len(left) == 0 && len(passed) > 0 {
				return len(passed), nil
			} else if len(left) == 0 {
				return 0, errors.New("its status names no replica")
			}
			node := left[failures%len(left)]
			if err = p.checkAt(ctx, name, node, check); err == nil {
				passed = append(passed, node)
				continue
			}
			err = fmt.Errorf("on %s: %w", node, err)
		}
		if failures++; errors.Is(err, bench.ErrBadRows) || failures == deployTries || !wait.For(ctx, time.Duration(failures)*2*time.Second) {
			return len(passed), err
		}
	}
}

func (p *player) checkAt(ctx context.Context, name, node string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, oneReplicaTimeout)
	defer cancel()
	if err := p.api.Move(ctx, name, node); err != nil {
		return err
	}
	// A busy home would hand a request's wake to its standby, but not a command's.
	if _, err := p.api.Run(ctx, name, client.Command{Argv: []string{"true"}}, strings.NewReader(""), io.Discard, io.Discard); err != nil {
		return err
	}
	if err := check(ctx); err != nil {
		return err
	}
	status, err := p.api.Status(ctx, name)
	if origin := status.Details[app.DB].Origin; err == nil && (status.Owner != node || origin != "cold") {
		err = fmt.Errorf("the database did not boot there: it is %q on %s", origin, status.Owner)
		fmt.Fprintln(p.progress, time.Now().Format(time.TimeOnly), name, "on", node, "of", status.Replicas, err)
	}
	return errors.Join(err, p.api.Sleep(ctx, name))
}

// compareRows holds a test stack to what its first audit saw, which the checker has judged.
func (p *player) compareRows(ctx context.Context, name string, want witness.Contents) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+p.Nodes[0].HTTP+witness.AuditPath, nil)
	if err != nil {
		return err
	}
	request.Host = name + "." + loadDomain
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var got witness.Contents
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	} else if err := json.NewDecoder(response.Body).Decode(&got); err != nil {
		return err
	}
	return compareStored(got, want)
}

func (p *player) historyPath() string { return filepath.Join(p.opts.Dir, "history.jsonl.gz") }
