package certs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/wait"
)

// The cluster has one account, which Let's Encrypt allows 300 orders in three hours. An attempt
// that succeeds makes one order, and one that fails makes one for each kind of challenge.
const (
	budgetPrefix = "acme-budget/"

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
	failed
)

type attempt struct {
	Host    string  `cbor:"1,keyasint"`
	Unix    int64   `cbor:"2,keyasint"`
	Outcome outcome `cbor:"3,keyasint,omitempty"`
}

// age is the same for one that a wrong clock has dated ahead, so that it too goes in the end.
func (a attempt) age() time.Duration { return time.Since(time.Unix(a.Unix, 0)).Abs() }

// budget keeps each app's recent attempts in the directory, so that all nodes share them.
type budget struct {
	directory entries
	appAt     func(ctx context.Context, host string) (name string, _ error)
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
			return b.settle(ctx, host, failed)
		}
		return nil
	}
}

func (b *budget) spend(ctx context.Context, host string, isRenewal bool) error {
	for {
		err := b.edit(ctx, host, func(attempts []attempt) ([]attempt, error) {
			return append(attempts, attempt{Host: host, Unix: time.Now().Unix()}), allows(attempts, host, isRenewal)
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
		if a.Outcome == underWay && a.age() < attemptTime {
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

func (b *budget) settle(ctx context.Context, host string, result outcome) error {
	return b.edit(context.WithoutCancel(ctx), host, func(attempts []attempt) ([]attempt, error) {
		for i, a := range slices.Backward(attempts) {
			if a.Host == host && a.Outcome == underWay {
				attempts[i].Outcome = result
				break
			}
		}
		return attempts, nil
	})
}

// edit stores what change makes of the recent attempts of the app at host, and tries again if another node has come between.
func (b *budget) edit(ctx context.Context, host string, change func([]attempt) ([]attempt, error)) error {
	name, err := b.appAt(ctx, host)
	if err != nil {
		return err
	}
	for {
		var attempts []attempt
		entry, err := b.directory.Get(ctx, budgetPrefix+name)
		if err == nil {
			err = cbor.Unmarshal(entry.Value, &attempts)
		}
		if err != nil && !errors.Is(err, directory.ErrNotFound) {
			return fmt.Errorf("read the orders of %s: %w", name, err)
		}
		attempts, err = change(slices.DeleteFunc(attempts, func(a attempt) bool { return a.age() >= attemptsWindow }))
		if err != nil {
			return err
		}
		value, _ := cbor.Marshal(attempts) // strings and numbers always encode
		if _, err = b.directory.Put(ctx, budgetPrefix+name, value, entry.Version); !errors.Is(err, directory.ErrConflict) || !wait.For(ctx, rand.N(budgetPoll)) {
			return err
		}
	}
}
