package ledger

import (
	"context"
	"path/filepath"

	"tidewell/internal/format"
	"tidewell/internal/stack/usage"
	"tidewell/internal/store/group"
)

// A KindUsage stands outside the owner's sequence and revises nothing. So it holds no write up, outdates no
// claim, and does not stall a stack that only reads while its disks are full. The next makes up for one that is lost.

// enterUsage takes an owner's report only in its epoch, and one with no epoch only once.
func (s *State) enterUsage(r Record) Verdict {
	if (r.Epoch == 0) == (r.Usage.Sender == usage.Sender{}) {
		return Refused
	} else if r.Epoch != 0 && !s.Holds(r.Epoch) {
		return Fenced
	} else if !s.Usage.Enter(r.Usage) {
		return Duplicate
	}
	s.Level = max(s.Level, r.Level)
	return Accepted
}

func (m *Machine) encodeUsage(level format.Level, epoch uint64, report usage.Report) ([]byte, error) {
	if err := level.Require(format.Seven, "counting usage"); err != nil {
		return nil, err
	}
	report.DiskBytes = m.State().HeldBytes()
	return Record{Level: level, Kind: KindUsage, Epoch: epoch, Usage: report}.Encode()
}

// Report commits a report of this epoch, or one that has a sender. No failure ends the tenure.
func (t *Tenure) Report(ctx context.Context, report usage.Report) error {
	epoch := t.epoch
	if report.Sender != (usage.Sender{}) {
		epoch = 0
	}
	encoded, err := t.machine.encodeUsage(t.Level(), epoch, report)
	if err != nil {
		return err
	}
	if _, _, err = t.log.Propose(encoded).Wait(ctx); lostLeadership(err) && ctx.Err() == nil && t.round(ctx) == nil {
		_, _, err = t.log.Propose(encoded).Wait(ctx)
	}
	return err
}

// ReportWithoutTenure commits a report that has a sender. It deposes any other leader.
func ReportWithoutTenure(ctx context.Context, log *group.Handle, report usage.Report) error {
	machine, ok := log.Machine().(*Machine)
	if !ok {
		return errMachineClosed
	}
	encoded, err := machine.encodeUsage(machine.allowedLevel(log), 0, report)
	if err == nil {
		_, _, err = log.LeadWith(ctx, encoded)
	}
	return err
}

// usageState is the fields of a State that usage is read from, under the same keys. Releases take most of the time to decode.
type usageState struct {
	Applied    uint64       `cbor:"1,keyasint"`
	Epoch      uint64       `cbor:"3,keyasint"`
	Open       bool         `cbor:"4,keyasint"`
	DataBytes  int64        `cbor:"30,keyasint"`
	DBBytes    int64        `cbor:"31,keyasint"`
	Destroyed  bool         `cbor:"40,keyasint"`
	Level      format.Level `cbor:"50,keyasint"`
	CacheBytes int64        `cbor:"53,keyasint"`
	Usage      usage.Book   `cbor:"154,keyasint"`
}

// PeekUsage is Peek for a walk over all replicas. The state may have only the fields of usageState.
func (s *Set) PeekUsage(dir string) (Hint, error) {
	var u usageState
	if _, isLoaded := s.loaded.Load(dir); isLoaded || stateFormat.Load(filepath.Join(dir, stateFile), &u) != nil || u.Level > format.Current {
		return s.Peek(dir)
	}
	return Hint{State{
		Applied: u.Applied, Epoch: u.Epoch, Open: u.Open, Destroyed: u.Destroyed, Level: u.Level,
		DataBytes: u.DataBytes, DBBytes: u.DBBytes, CacheBytes: u.CacheBytes, Usage: u.Usage,
	}}, nil
}
