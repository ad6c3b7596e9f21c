package ledger

import (
	"context"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/store/group"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

// pending is a record whose fate is not known yet.
type pending struct {
	seq      uint64
	encoded  []byte
	proposal *group.Proposal // guarded by Tenure.mu
	done     chan error
}

// Append adds a record to the owner's sequence, without blocking. The channel
// yields nil once the record is committed and applied here. After format.ErrTooLow nothing has
// happened. After any other error the tenure is over, and the record may or may not have committed.
func (t *Tenure) Append(record Record) <-chan error {
	done := make(chan error, 1)
	t.mu.Lock()
	defer t.mu.Unlock()
	record.Level, record.Epoch, record.Seq = t.raiseLevel(), t.epoch, t.seq+1
	switch record.Kind {
	case KindWatch, KindFire, KindSeal:
		record.Watch = t.machine.State().newWatch()
	case KindSuspend:
		record.Watch = t.machine.State().watchAfterSuspension()
	}
	if record.Usage.Unix != 0 {
		record.Usage.DiskBytes = t.machine.State().HeldBytes()
	}
	record, err := format.Fit(record, record.Level)
	if err != nil {
		done <- err
		return done
	}
	encoded, err := record.Encode()
	if err == nil && len(encoded) > group.MaxRecordBytes {
		err = fmt.Errorf("record of %d bytes is over the limit of %d", len(encoded), group.MaxRecordBytes)
	}
	if err != nil {
		t.end(err)
	}
	if t.ctx.Err() != nil {
		done <- context.Cause(t.ctx)
		return done
	}
	t.seq++
	t.pending = append(t.pending, &pending{t.seq, encoded, t.log.Propose(encoded), done})
	wait.Notify(t.queued)
	return done
}

// Commit appends a record and waits for its fate, however long that takes to learn.
func (t *Tenure) Commit(record Record) error { return <-t.Append(record) }

// Spend returns nil once the part's image, if it has one, is used up by this epoch.
func (t *Tenure) Spend(part app.Part) error {
	state := t.machine.State()
	if !state.Holds(t.epoch) {
		t.end(ErrFenced)
		return ErrFenced // an image that is gone now was spent by the next owner, who runs it
	}
	if _, sealed := state.Sealed.Parts[part]; !sealed {
		return nil
	}
	return t.Commit(Record{Kind: KindResume, Part: part})
}

// VolumeLog returns the log that a part's mounted volume writes to.
func (t *Tenure) VolumeLog(part app.Part) volume.Log { return volumeLog{t, part} }

type volumeLog struct {
	tenure *Tenure
	part   app.Part
}

func (l volumeLog) Append(batch []byte) <-chan error {
	return l.tenure.Append(Record{Kind: KindWrite, Part: l.part, Batch: batch})
}

// settle answers the pending records in order, until the tenure ends.
func (t *Tenure) settle() {
	stalled := time.NewTimer(roundTimeout)
	defer stalled.Stop()
	for stalledRounds := 0; t.ctx.Err() == nil; {
		var decided <-chan struct{}
		queued := t.queued
		stalled.Stop()
		oldest, proposal := t.oldest()
		t.delays.next(oldest != nil)
		if oldest != nil {
			decided, queued = proposal.Done(), nil
			stalled.Reset(roundTimeout)
		}
		select {
		case <-queued:
		case <-decided:
			stalledRounds = 0
			t.stuck.Store(false)
			t.conclude(oldest, proposal)
		case <-stalled.C:
			_ = t.confirm(t.ctx) // a slow disk is waited for; a lost quorum is a stall
			if stalledRounds++; stalledRounds >= maxStalledRounds {
				t.stuck.Store(true)
				t.stall(ErrStalled)
			}
		case <-t.superseded:
			t.end(ErrFenced)
		case <-t.ctx.Done():
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.machine.State()
	for _, p := range t.pending {
		if state.Epoch == t.epoch && state.Seq >= p.seq {
			p.done <- nil
		} else {
			p.done <- context.Cause(t.ctx)
		}
	}
	t.pending = nil
}

func (t *Tenure) oldest() (*pending, *group.Proposal) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.pending) == 0 {
		return nil, nil
	}
	return t.pending[0], t.pending[0].proposal
}

func (t *Tenure) conclude(oldest *pending, proposal *group.Proposal) {
	_, result, err := proposal.Wait(t.ctx)
	switch verdict, _ := result.(Verdict); {
	case verdict.Committed():
		t.mu.Lock()
		t.pending[0] = nil
		t.pending = t.pending[1:]
		t.mu.Unlock()
		t.delays.committedBytes.Add(int64(len(oldest.encoded)))
		oldest.done <- nil
	case verdict == Fenced:
		t.end(ErrFenced)
	case verdict == Refused:
		t.end(fmt.Errorf("record %d of epoch %d was refused", oldest.seq, t.epoch))
	case err != nil && !lostLeadership(err):
		t.end(err)
	case t.confirm(t.ctx) == nil:
		// Leadership went and came back. Replicas pass over what they already have.
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, p := range t.pending {
			p.proposal = t.log.Propose(p.encoded)
		}
	}
}
