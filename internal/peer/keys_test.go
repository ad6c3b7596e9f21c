package peer_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

func TestNodesTalkIfTheyHaveAKeyInCommon(t *testing.T) {
	rings := []string{"a", "ab", "ba", "b", "cb", "c"}
	var network peertest.Network
	start := func(id peer.ID, ring string) *peer.Transport {
		opts := peer.Options{Self: id, Key: bytes.Repeat([]byte(ring[:1]), peer.MinKeyBytes)}
		if len(ring) > 1 {
			opts.NextKey = bytes.Repeat([]byte(ring[1:]), peer.MinKeyBytes)
		}
		return network.Start(t, opts)
	}
	for _, dialler := range rings {
		for _, listener := range rings {
			start(2, listener)
			err := start(1, dialler).Ping(t.Context(), 2)
			require.Equal(t, strings.ContainsAny(dialler, listener), err == nil, fmt.Sprint(dialler, " calls ", listener, ": ", err))
		}
	}
}
