package certs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/fxamacker/cbor/v2"
	"github.com/mholt/acmez/v3/acme"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/wait"
)

// The cluster has one account, which Let's Encrypt allows 300 orders in three hours. An attempt
// that succeeds makes one order, and one that fails makes one for each kind of challenge.
const (
	budgetPrefix = "acme-budget/"
	// failuresKey has the failed attempts of all apps. Past maxFailures, those that have failed make no more.
	failuresKey, maxFailures = "acme-failures", 50

	maxAttempts, attemptsWindow = 50, 3 * time.Hour
	// An attempt counts as a failure until it has succeeded, so that a burst cannot outrun the count.
	maxFailuresPerApp, maxFailuresPerHost, failuresWindow = 10, 3, time.Hour
	// attemptTime is how long one with no outcome is waited for. Its node may have died.
	attemptTime = time.Minute
	budgetPoll  = 250 * time.Millisecond
)

var (
	errBudgetSpent = errors.New("the app has used up its orders for certificates")
	errUnderWay    = errors.New("too many of the app's orders are under way")
)

type outcome uint8

const (
	underWay outcome = iota
	succeeded
	failed   // by the issuer's verdict
	unjudged // for want of one, as in its outage, which counts only within the app
)

type attempt struct {
	Host    string  `cbor:"1,keyasint"`
	Unix    int64   `cbor:"2,keyasint"`
	Outcome outcome `cbor:"3,keyasint,omitempty"`
	// App is empty if an earlier release has stored the attempt.
	App app.ID `cbor:"4,keyasint,omitempty"`
}

// age is the same for one that a wrong clock has dated ahead, so that it too goes in the end.
func (a attempt) age() time.Duration { return time.Since(time.Unix(a.Unix, 0)).Abs() }

func (a attempt) isAwaited() bool { return a.Outcome == underWay && a.age() < attemptTime }

// budget keeps each app's recent attempts in the directory, so that all nodes share them.
type budget struct {
	directory entries
	appAt     func(ctx context.Context, host string) (app.ID, error)
}

type eventHandler = func(ctx context.Context, event string, data map[string]any) error

// after returns certmagic's OnEvent, which counts the orders that first lets through.
func (b *budget) after(first eventHandler) eventHandler {
	return func(ctx context.Context, event string, data map[string]any) error {
		if err := first(ctx, event, data); err != nil {
			return err
		}
		host, _ := data["identifier"].(string)
		isRenewal, _ := data["renewal"].(bool)
		switch event {
		case "cert_obtaining":
			return b.spend(ctx, host, isRenewal)
		case "cert_obtained":
			return b.settle(ctx, host, succeeded)
		case "cert_failed":
			cause, _ := data["error"].(error)
			return b.settle(ctx, host, outcomeOf(cause))
		}
		return nil
	}
}

func outcomeOf(failure error) outcome {
	if verdict, ok := errors.AsType[acme.Problem](failure); ok && verdict.Status < http.StatusInternalServerError {
		return failed
	}
	return unjudged
}

func (b *budget) spend(ctx context.Context, host string, isRenewal bool) error {
	for {
		failures, _, err := b.read(ctx, failuresKey)
		if err != nil {
			return err
		}
		err = b.editApp(ctx, host, func(attempts []attempt) ([]attempt, error) {
			refusal := cmp.Or(allows(attempts, host, isRenewal), sparesOthers(attempts, host, isRenewal, len(failures)))
			return append(attempts, attempt{Host: host, Unix: time.Now().Unix()}), refusal
		})
		if errors.Is(err, errBudgetSpent) {
			slog.Warn("no certificate is ordered", "host", host, "error", err)
			if !isRenewal { // a client is waiting
				return certmagic.ErrNoRetry{Err: err}
			}
		}
		if !errors.Is(err, errUnderWay) || !wait.For(ctx, budgetPoll) {
			return err
		}
	}
}

// allows does not let an app's failing names hold up the renewal of its others.
func allows(attempts []attempt, host string, isRenewal bool) error {
	var ofApp, ofHost, awaited int
	for _, a := range attempts {
		if a.Outcome == succeeded || a.age() >= failuresWindow {
			continue
		}
		if ofApp++; a.Host == host {
			ofHost++
		}
		if a.isAwaited() {
			awaited++
		}
	}
	switch {
	case len(attempts) >= maxAttempts:
		return fmt.Errorf("%w: %d in %v", errBudgetSpent, maxAttempts, attemptsWindow)
	case ofHost >= maxFailuresPerHost:
		return fmt.Errorf("%w: %d for this name have failed in %v", errBudgetSpent, ofHost, failuresWindow)
	case ofApp < maxFailuresPerApp || isRenewal:
		return nil
	case awaited > 0:
		return errUnderWay
	}
	return fmt.Errorf("%w: %d have failed in %v", errBudgetSpent, ofApp, failuresWindow)
}

// sparesOthers keeps the rest of the account for apps that have not failed, once the cluster has had so many failures.
func sparesOthers(attempts []attempt, host string, isRenewal bool, failures int) error {
	awaited := 0
	for _, a := range attempts {
		switch {
		case isRenewal && a.Host != host:
		case a.Outcome == failed && failures >= maxFailures:
			return fmt.Errorf("%w: its own are among %d in the cluster that have failed in %v", errBudgetSpent, failures, attemptsWindow)
		case a.isAwaited():
			awaited++
		}
	}
	if awaited > 0 && failures+awaited >= maxFailures {
		return errUnderWay
	}
	return nil
}

func (b *budget) settle(ctx context.Context, host string, result outcome) error {
	ctx = context.WithoutCancel(ctx)
	err := b.editApp(ctx, host, func(attempts []attempt) ([]attempt, error) {
		for i, a := range slices.Backward(attempts) {
			if a.Host == host && a.Outcome == underWay {
				attempts[i].Outcome = result
				break
			}
		}
		return attempts, nil
	})
	if result != failed {
		return err
	}
	return errors.Join(err, b.edit(ctx, failuresKey, func(failures []attempt) ([]attempt, error) {
		return append(failures[max(len(failures)+1-maxFailures, 0):], attempt{Unix: time.Now().Unix(), Outcome: failed}), nil
	}))
}

// editApp drops the attempts of the name's earlier apps. The key is the name's, so that destroyed apps leave no more of them.
func (b *budget) editApp(ctx context.Context, host string, change func([]attempt) ([]attempt, error)) error {
	id, err := b.appAt(ctx, host)
	if err != nil {
		return err
	}
	return b.edit(ctx, budgetPrefix+id.Name(), func(attempts []attempt) ([]attempt, error) {
		attempts, err := change(slices.DeleteFunc(attempts, func(a attempt) bool { return a.App != "" && a.App != id }))
		for i := range attempts {
			attempts[i].App = id
		}
		return attempts, err
	})
}

// read returns the recent attempts under a key.
func (b *budget) read(ctx context.Context, key string) (attempts []attempt, _ directory.Entry, _ error) {
	entry, err := b.directory.Get(ctx, key)
	if err == nil {
		err = cbor.Unmarshal(entry.Value, &attempts)
	}
	if err != nil && !errors.Is(err, directory.ErrNotFound) {
		return nil, entry, fmt.Errorf("read %s: %w", key, err)
	}
	return slices.DeleteFunc(attempts, func(a attempt) bool { return a.age() >= attemptsWindow }), entry, nil
}

// edit stores what change makes of them, and tries again if another node has come between.
func (b *budget) edit(ctx context.Context, key string, change func([]attempt) ([]attempt, error)) error {
	for {
		attempts, entry, err := b.read(ctx, key)
		if err == nil {
			attempts, err = change(attempts)
		}
		if err != nil {
			return err
		}
		value, _ := cbor.Marshal(attempts) // strings and numbers always encode
		if _, err = b.directory.Put(ctx, key, value, entry.Version); !errors.Is(err, directory.ErrConflict) || !wait.For(ctx, rand.N(budgetPoll)) {
			return err
		}
	}
}
