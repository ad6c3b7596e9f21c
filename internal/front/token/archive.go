package token

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
)

// absentToken begins the holder that is retired when a name is revoked which the cluster lacks, and an archive may have.
const absentToken = "absent"

// unnumbered stands for a tenure that has ended after its export.
const unnumbered = math.MaxUint64

func absentNotes(holders []string) []string {
	return slices.DeleteFunc(slices.Clone(holders), func(holder string) bool { return !strings.HasPrefix(holder, absentToken) })
}

func (t stored) holder() string { return hex.EncodeToString(t.Hash[:8]) }

func (t stored) isRevoked(retired directory.Retirements) bool {
	holders := retired[keyPrefix+t.Grant.Name]
	return slices.Contains(holders, t.holder()) || slices.ContainsFunc(absentNotes(holders), func(note string) bool { return !slices.Contains(t.Follows, note) })
}

// markPrefix shows the store nothing of a token's name.
func markPrefix(name string) string {
	hash := sha256.Sum256([]byte(name))
	return hex.EncodeToString(hash[:12]) + "-"
}

// Unmarked returns the exported tokens that none of the marks revokes, and the names of the others.
func Unmarked(exported [][]byte, marks []string) (kept [][]byte, revoked []string, _ error) {
	holders := map[string][]string{}
	for _, mark := range marks {
		hash, holder, _ := strings.Cut(mark, "-")
		holders[hash+"-"] = append(holders[hash+"-"], holder)
	}
	for _, value := range exported {
		var found stored
		if err := cbor.Unmarshal(value, &found); err != nil {
			return nil, nil, err
		} else if name := found.Grant.Name; found.isRevoked(directory.Retirements{keyPrefix + name: holders[markPrefix(name)]}) {
			revoked = append(revoked, name)
		} else {
			kept = append(kept, value)
		}
	}
	return kept, revoked, nil
}

// Export returns each token as it is stored, without the names that have passed to another owner.
// It leaves out, and lists by key, each that is in one of the gaps or has a name there.
func (s Store) Export(ctx context.Context, gaps *directory.Gaps) (exported [][]byte, unread []string, _ error) {
	err := s.Directory.Survey(ctx, keyPrefix, gaps, func(entry directory.Entry) error {
		var found stored
		failure := cbor.Unmarshal(entry.Value, &found)
		if gaps.Has(directory.ShardOfKey(entry.Key)) || slices.ContainsFunc(found.Grant.Apps, func(name string) bool { return gaps.Has(directory.ShardOfName(name)) }) {
			unread = append(unread, entry.Key)
			return failure
		}
		found.Ended, found.Reached, found.Ceilings = map[string]uint64{}, map[string]app.ID{}, map[string]app.Limits{}
		found.Grant.Apps = slices.DeleteFunc(found.Grant.Apps, func(name string) bool {
			holder, err := s.Directory.Lookup(ctx, name)
			if errors.Is(err, directory.ErrNotFound) {
				next, err := s.Directory.NextTenure(ctx, name)
				if failure = errors.Join(failure, err); next == found.Grant.Tenures[name] {
					return false
				}
				found.Ended[name] = found.Grant.Tenures[name]
				ceiling, err := s.Directory.Ceiling(ctx, name, found.Ended[name])
				if failure = errors.Join(failure, err); ceiling != (app.Limits{}) {
					found.Ceilings[name] = ceiling
				}
				return true
			}
			if failure = errors.Join(failure, err); holder.Tenure != found.Grant.Tenures[name] {
				return true
			}
			found.Reached[name] = holder.ID
			return false
		})
		found.Grant.Tenures = nil
		value, err := cbor.Marshal(found)
		exported = append(exported, value)
		return errors.Join(failure, err)
	})
	return exported, unread, err
}

// Lost returns, by name, the tokens of an earlier export that the present one lacks although nobody revoked them.
func Lost(earlier, present [][]byte, retired directory.Retirements) (map[string][]byte, error) {
	lost := map[string][]byte{}
	for i, value := range slices.Concat(earlier, present) {
		var found stored
		if err := cbor.Unmarshal(value, &found); err != nil {
			return nil, err
		} else if i < len(earlier) && !found.isRevoked(retired) {
			lost[found.Grant.Name] = value
		} else {
			delete(lost, found.Grant.Name)
		}
	}
	return lost, nil
}

// WithEnded returns an exported token as it is once the apps of some names are destroyed.
func WithEnded(exported []byte, isDestroyed func(name string) bool) ([]byte, error) {
	var found stored
	if err := cbor.Unmarshal(exported, &found); err != nil || !slices.ContainsFunc(found.Grant.Apps, isDestroyed) {
		return exported, err
	}
	ended := map[string]uint64{}
	maps.Copy(ended, found.Ended)
	for _, name := range found.Grant.Apps {
		if isDestroyed(name) {
			ended[name] = unnumbered
		}
	}
	found.Grant.Apps, found.Ended = slices.DeleteFunc(found.Grant.Apps, isDestroyed), ended
	return cbor.Marshal(found)
}

// Owner says whose an app's name is, to a token that was exported with it.
type Owner int

// The owners.
const (
	OwnOrFree Owner = iota
	Stranger
	// Undecided is an app with no release yet, which may be half of a restore.
	Undecided
	// Gone is a free name whose app was restored, and has been destroyed since.
	Gone
)

// OwnerOf takes a name and, if that is known, the stack that the token covered under it.
type OwnerOf func(name string, reached app.ID) (Owner, error)

// Imported names the tokens that Import has stored, and those that it has left out.
type Imported struct {
	Restored []string `json:"restored,omitempty"`
	Revoked  []string `json:"revoked,omitempty"`
	// Waiting have an app that is Undecided.
	Waiting []string `json:"waiting,omitempty"`
	// Displaced are accounts whose names others have here. They are left out, with their tokens.
	Displaced []string `json:"displaced,omitempty"`
}

// OfAccounts returns the exported tokens that have no account, or one that is wanted.
func OfAccounts(exported [][]byte, wanted func(app.AccountID) (bool, error)) (kept [][]byte, _ error) {
	for _, value := range exported {
		var found stored
		err := cbor.Unmarshal(value, &found)
		keep := found.Grant.Account == ""
		if err == nil && !keep {
			keep, err = wanted(found.Grant.Account)
		}
		if err != nil {
			return nil, err
		} else if keep {
			kept = append(kept, value)
		}
	}
	return kept, nil
}

// Import stores the exported tokens whose names are free, without the apps that are now a stranger's. One that was revoked here stays so.
// From names the cluster that has exported them.
func (s Store) Import(ctx context.Context, from string, exported [][]byte, ownerOf OwnerOf) (outcome Imported, _ error) {
	// A revocation leaves its note and then deletes, so in this order one of the two reads shows the token.
	present, err := s.List(ctx, nil)
	if err != nil {
		return outcome, err
	}
	retired, err := s.Directory.Retirements(ctx)
	if err != nil {
		return outcome, err
	}
	for _, value := range exported {
		var found stored
		if err := cbor.Unmarshal(value, &found); err != nil {
			return outcome, err
		}
		name := found.Grant.Name
		if slices.ContainsFunc(present, func(g Grant) bool { return g.Name == name }) {
			continue
		} else if found.isRevoked(retired) {
			outcome.Revoked = append(outcome.Revoked, name)
			continue
		}
		switch err := s.importOne(ctx, from, found, ownerOf); {
		case err == nil:
			outcome.Restored = append(outcome.Restored, name)
		case errors.Is(err, errUndecided):
			outcome.Waiting = append(outcome.Waiting, name)
		case !errors.Is(err, ErrExists):
			return outcome, err
		}
	}
	return outcome, nil
}

var errUndecided = errors.New("an app of the token has no release yet")

func (s Store) importOne(ctx context.Context, from string, found stored, ownerOf OwnerOf) error {
	var own []string
	ended := map[string]uint64{}
	maps.Copy(ended, found.Ended)
	for _, name := range found.Grant.Apps {
		switch owner, err := ownerOf(name, found.Reached[name]); {
		case err != nil:
			return err
		case owner == Undecided:
			return errUndecided
		case owner == OwnOrFree:
			own = append(own, name)
		case owner == Gone:
			ended[name] = unnumbered
		}
	}
	for name, tenure := range ended {
		ended[name] = directory.EndedTenure(from, tenure)
	}
	for name, ceiling := range found.Ceilings {
		if err := s.Directory.KeepCeiling(ctx, name, ended[name], ceiling); err != nil {
			return err
		}
	}
	found.Grant.Apps, found.Grant.Tenures = append(own, slices.Sorted(maps.Keys(ended))...), ended
	return s.put(ctx, found.Grant, found.Hash)
}
