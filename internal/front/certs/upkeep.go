package certs

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/caddyserver/certmagic"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/wait"
)

// certmagic renews an issued certificate only at a handshake, which a sleeping app may not get for months.
// So each node looks after those in its shards of the directory. See journal/design/certificates-ahead.md.

const (
	firstSweep, sweepGap = 5 * time.Second, time.Hour
	// After a failure a renewal waits one part in retryShare of the time that is left, but at least one in leastRetryShare of the lifetime.
	retryShare, leastRetryShare = 4, 100
)

// upkeep renews certificates in the last third of their lives.
type upkeep struct {
	store  *storage
	issuer string
	// needed fails if no certificate is to be issued for the host.
	needed func(ctx context.Context, host string) error
	renew  func(ctx context.Context, host string) error

	planned sync.Map   // the serial number of the latest plan, by host
	turn    sync.Mutex // of one renewal, so that a backlog leaves the issuer to visitors' orders
}

// run sweeps until ctx ends. tend is that of the directory.
func (u *upkeep) run(ctx context.Context, tend func(context.Context, string, func(directory.Entry)) error) {
	for gap := firstSweep; wait.For(ctx, gap); gap = min(4*gap, sweepGap) { // sooner while gossip settles
		err := tend(ctx, filePrefix+certmagic.StorageKeys.CertsPrefix(u.issuer)+"/", func(entry directory.Entry) {
			if strings.HasSuffix(entry.Key, certSuffix) {
				u.plan(ctx, entry.Value)
			}
		})
		if err != nil && ctx.Err() == nil {
			slog.Warn("some certificates were not checked for their age", "error", err)
		}
	}
}

// plan has a certificate renewed in time, unless the next sweep is soon enough for that.
func (u *upkeep) plan(ctx context.Context, chain []byte) {
	block, _ := pem.Decode(chain)
	if block == nil {
		return
	}
	leaf, err := x509.ParseCertificate(block.Bytes)
	if err != nil || len(leaf.DNSNames) == 0 {
		return // its next handshake orders another
	}
	host, serial, lifetime := leaf.DNSNames[0], leaf.SerialNumber.String(), leaf.NotAfter.Sub(leaf.NotBefore)
	due := leaf.NotAfter.Add(time.Second - lifetime/3) // certmagic counts the last second in
	if time.Until(due) > sweepGap {
		return
	} else if earlier, _ := u.planned.Swap(host, serial); earlier == serial {
		return
	}
	go func() {
		for pause := time.Until(due); wait.For(ctx, pause); pause = max(time.Until(leaf.NotAfter)/retryShare, lifetime/leastRetryShare) {
			if u.try(ctx, host, chain) || time.Now().After(leaf.NotAfter) { // by then the name may lead elsewhere for good
				return
			}
		}
	}()
}

// try reports whether the chain has been replaced, by this node or another.
func (u *upkeep) try(ctx context.Context, host string, chain []byte) bool {
	u.turn.Lock()
	defer u.turn.Unlock()
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	if u.needed(ctx, host) != nil {
		return false
	}
	stored, err := u.store.read(ctx, certmagic.StorageKeys.SiteCert(u.issuer, host))
	if err == nil && bytes.Equal(stored, chain) {
		err = u.renew(ctx, host)
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		slog.Warn("certificate was not renewed", "host", host, "error", err)
	}
	return err == nil
}

// after returns certmagic's OnEvent, which plans for each new certificate: one may be too short-lived for the sweeps.
func (u *upkeep) after(lasting context.Context, first eventHandler) eventHandler {
	return func(ctx context.Context, event string, data map[string]any) error {
		if path, _ := data["certificate_path"].(string); event == "cert_obtained" {
			go func() {
				chain, _ := u.store.read(lasting, path) // or else a sweep finds it
				u.plan(lasting, chain)
			}()
		}
		return first(ctx, event, data)
	}
}
