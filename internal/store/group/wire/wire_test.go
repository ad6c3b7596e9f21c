package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecode(f *testing.F) {
	entries := []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(1)), Data: []byte("record")}}
	for _, m := range []Message{
		{Kind: Raft, Group: "g", Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(2)), Entries: entries}},
		{Kind: Report, Group: "g", Round: 7, Status: &Status{Presence: Held}},
	} {
		payload, err := m.Encode()
		require.NoError(f, err)
		_, err = Decode(payload)
		require.NoError(f, err)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if m, err := Decode(payload); err == nil {
			again, err := m.Encode()
			require.NoError(t, err)
			_, err = Decode(again)
			require.NoError(t, err)
		}
	})
}

func TestSectionIsWholeOrAnError(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), MaxPieceBytes/4)
	var stream bytes.Buffer
	require.NoError(t, WriteSection(&stream, bytes.NewReader(data)))
	sent := stream.Bytes()
	got, err := ReadSection(bytes.NewReader(sent), int64(len(data)))
	require.NoError(t, err)
	require.Equal(t, data, got)
	for _, at := range []int{0, 5, 100, piecePrefixBytes + MaxPieceBytes, len(sent) - piecePrefixBytes, len(sent) - 1} {
		flipped := slices.Clone(sent)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{sent[:at], flipped} {
			_, err := ReadSection(bytes.NewReader(damaged), int64(len(data)))
			require.Error(t, err, "byte %d", at)
		}
	}
	_, err = ReadSection(bytes.NewReader(sent), 100)
	require.ErrorContains(t, err, "longer")
}

func FuzzCopyRequest(f *testing.F) {
	var stream bytes.Buffer
	require.NoError(f, WriteCopyRequest(&stream, CopyRequest{Group: "g", For: 1}))
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := ReadCopyRequest(bytes.NewReader(data)); err == nil {
			require.Equal(t, version, request.Version)
		}
	})
}
