package ledger

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/peer"
)

// history applies records the way a replica does: encoded, at rising indexes.
type history struct {
	t *testing.T
	State
}

func (h *history) apply(want Verdict, r Record) {
	h.t.Helper()
	encoded, err := r.Encode()
	require.NoError(h.t, err)
	decoded, err := Decode(encoded)
	require.NoError(h.t, err)
	before := h.State
	require.Equal(h.t, want, h.Apply(h.Applied+1, decoded))
	if before.Applied++; want != Accepted {
		require.Equal(h.t, before, h.State, "a record that was not accepted changed the state")
	}
}

func (h *history) activate(owner peer.ID, resume ...app.Part) uint64 {
	h.apply(Accepted, Record{Kind: KindActivate, Activate: Activation{Owner: owner, Revision: h.Revision, Nonce: h.Applied + 1, Resume: resume}})
	return h.Epoch
}

func write(epoch, seq uint64) Record {
	return Record{Kind: KindWrite, Part: app.DB, Epoch: epoch, Seq: seq, Batch: []byte("batch")}
}

func seal(epoch, seq uint64) Record {
	parts := map[app.Part]image.SealedPart{}
	for _, part := range app.Parts {
		parts[part] = image.SealedPart{Image: image.Ref{Name: string(part)}}
	}
	return Record{Kind: KindSeal, Epoch: epoch, Seq: seq, Seal: Seal{Sealed: image.Sealed{Parts: parts}}}
}

func TestRacingActivationsHaveOneWinner(t *testing.T) {
	h := &history{t: t}
	first := Record{Kind: KindActivate, Activate: Activation{Owner: 1, Nonce: 7}}
	h.apply(Accepted, first)
	h.apply(Fenced, Record{Kind: KindActivate, Activate: Activation{Owner: 2, Nonce: 8}})
	h.apply(Duplicate, first)
	h.activate(2)
	h.apply(Fenced, first)
	require.Equal(t, peer.ID(1), h.Former)
}

func TestAReplacedOwnerCanNeitherWriteNorSeal(t *testing.T) {
	h := &history{t: t}
	old := h.activate(1)
	h.apply(Accepted, write(old, 1))
	fresh := h.activate(2)
	h.apply(Fenced, write(old, 2))
	h.apply(Fenced, seal(old, 2))
	h.apply(Accepted, write(fresh, 1))
	require.False(t, h.Holds(old))
}

func TestRecordsApplyOnceAndInOrder(t *testing.T) {
	h := &history{t: t}
	epoch := h.activate(1)
	h.apply(Gap, write(epoch, 2))
	h.apply(Accepted, write(epoch, 1))
	h.apply(Duplicate, write(epoch, 1))
	h.apply(Gap, seal(epoch, 3))
	h.apply(Accepted, seal(epoch, 2))
	h.apply(Duplicate, seal(epoch, 2))
	h.apply(Fenced, write(epoch, 3))
}

func TestAnImageIsSpentBeforeItsFilesChange(t *testing.T) {
	h := &history{t: t}
	h.apply(Accepted, seal(h.activate(1), 1))
	asleep := h.State
	epoch := h.activate(1, app.Web)
	require.False(t, h.HasImage(app.Web))
	h.apply(Refused, write(epoch, 1))
	h.apply(Accepted, Record{Kind: KindResume, Part: app.DB, Epoch: epoch, Seq: 1})
	h.apply(Accepted, write(epoch, 2))

	h.activate(2)
	require.False(t, h.HasImage(app.DB))
	require.True(t, h.HasImage(app.Cache), "a part that never ran keeps its image through a takeover")
	require.True(t, asleep.HasImage(app.DB), "an earlier copy of the state changed")
}

func TestAWakeOnAnOldViewOfTheImagesFails(t *testing.T) {
	h := &history{t: t}
	h.apply(Accepted, seal(h.activate(1), 1))
	epoch := h.activate(1)
	viewed := h.Revision
	h.apply(Accepted, Record{Kind: KindResume, Part: app.Cache, Epoch: epoch, Seq: 1})
	h.apply(Fenced, Record{Kind: KindActivate, Activate: Activation{Owner: 2, Revision: viewed}})
}

func TestReleasesAreNumberedAndRetireTheAppImage(t *testing.T) {
	h := &history{t: t}
	h.apply(Accepted, seal(h.activate(1), 1))
	epoch := h.activate(1)
	h.apply(Refused, Record{Kind: KindRelease, Epoch: epoch, Seq: 1, Release: app.Release{Version: 2}})
	for version := 1; version <= KeptReleases+3; version++ {
		h.apply(Accepted, Record{Kind: KindRelease, Epoch: epoch, Seq: uint64(version), Release: app.Release{Version: version}})
	}
	require.Len(t, h.Releases, KeptReleases)
	require.Equal(t, 4, h.Releases[0].Version)
	require.False(t, h.HasImage(app.Web))
	require.True(t, h.HasImage(app.DB))
}

func TestStateSurvivesASnapshotAndDamageIsFound(t *testing.T) {
	h := &history{t: t}
	h.apply(Accepted, seal(h.activate(1), 1))
	encoded, err := encodeState(h.State)
	require.NoError(t, err)
	stream := bytes.NewBuffer(append(bytes.Clone(encoded), "volume"...))
	decoded, err := decodeState(stream)
	require.NoError(t, err)
	require.Equal(t, h.State, decoded)
	require.Equal(t, "volume", stream.String())

	for i := 4; i < len(encoded); i++ {
		damaged := bytes.Clone(encoded)
		damaged[i] ^= 0x10
		_, err := decodeState(bytes.NewReader(damaged))
		require.Error(t, err, "byte %d", i)
	}
}

func TestNoRecordIsEncodedThatCannotBeDecoded(t *testing.T) {
	notText := Record{Kind: KindSeal, Seal: Seal{Sealed: image.Sealed{Parts: map[app.Part]image.SealedPart{app.Web: {Note: "caf\xe9"}}}}}
	encoded, err := notText.Encode()
	require.NoError(t, err)
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, notText, decoded)

	_, err = Record{Kind: KindRelease, Release: app.Release{Migrate: make([]string, 1<<18)}}.Encode()
	require.ErrorIs(t, err, errBadRecord)
}

func FuzzDecode(f *testing.F) {
	for _, r := range []Record{write(1, 1), seal(1, 2), {Kind: KindActivate, Activate: Activation{Owner: 1}}} {
		encoded, err := r.Encode()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		record, err := Decode(stored)
		if err != nil {
			require.ErrorIs(t, err, errBadRecord)
			return
		}
		state := State{Epoch: 1, Open: true}
		state.Apply(2, record)
		require.Equal(t, uint64(2), state.Applied)
	})
}
