package stack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/ledger"
)

func TestAWithdrawalCoversOnlyItsOwnClaims(t *testing.T) {
	const id, self = "shop", 1
	var ws withdrawals
	ws.add(withdrawal{ID: id, Claimant: self, Revision: 7, FirstNonce: 40, Count: 2, Epoch: 5, Owner: 2})
	claimed := func(nonce, revision uint64) ledger.State {
		return ledger.State{Revision: revision, Epoch: 9, Open: true, Owner: self, Nonce: nonce}
	}

	first, next := ws.nextNonce(id, self, 7)
	require.Equal(t, []uint64{40, 42}, []uint64{first, next})
	first, next = ws.nextNonce(id, self, 7)
	require.True(t, first == next && next != 42, "a repeated nonce would pass for the claim that ran")

	require.Equal(t, ledger.State{Revision: 9, Epoch: 5, Owner: 2, Nonce: 41}, ws.undo(id, claimed(41, 9)))
	require.Equal(t, claimed(42, 9), ws.undo(id, claimed(42, 9)))
	require.Empty(t, ws.byStack, "the log has passed it")
}
