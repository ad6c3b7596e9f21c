package fdstate

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

// FuzzPlan checks that whatever passes validation can be planned.
func FuzzPlan(f *testing.F) {
	state := State{
		Version: stateVersion, Externals: []string{pipeToken}, Pipes: []pipe{{Unread: []byte("x")}}, Objects: []object{{}},
		Temp: []tempEntry{{Path: []byte("/tmp/a"), Mode: 0o100600}},
		Descriptions: []description{
			{Kind: kindExternal}, {Kind: kindPipe}, {Kind: kindObject}, {Kind: kindTimerFD, Timer: &timer{}},
			{Kind: kindEpoll, Watches: []epollWatch{{Number: 9, Description: 1}}},
			{Kind: kindUnix, Unix: &unixSocket{Peer: 6, Name: []byte("/tmp/s")}},
			{Kind: kindUnix, Unix: &unixSocket{Peer: 5}},
			{Kind: kindUnix, Unix: &unixSocket{Peer: peerNone, Listening: true, Name: []byte("/tmp/s")}},
		},
		Tables: []table{{NSPID: 2}},
	}
	for i := range state.Descriptions {
		state.Tables[0].FDs = append(state.Tables[0].FDs, descriptor{Number: i, Description: i})
	}
	_, err := state.validate()
	require.NoError(f, err)
	seed, err := cbor.Marshal(state)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var s State
		if cbor.Unmarshal(data, &s) != nil {
			return
		}
		highest, err := s.validate()
		if err != nil {
			return
		}
		p := newPlan(&s, [2]int{0, 1}, highest+2, map[string]uint64{})
		for _, table := range s.Tables {
			require.NotEmpty(t, p.Process(table.NSPID))
		}
	})
}
