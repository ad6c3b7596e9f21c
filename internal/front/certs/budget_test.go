package certs

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewell/internal/app"

	"github.com/mholt/acmez/v3/acme"
	"github.com/stretchr/testify/require"
)

func withBudget(t *testing.T, test func(b *budget, try func(host string, result outcome) error)) {
	synctest.Test(t, func(t *testing.T) {
		b := &budget{directory: &dyingDirectory{values: map[string][]byte{}}, appAt: func(_ context.Context, host string) (app.ID, error) { return app.ID(host[:1] + ".1"), nil }}
		test(b, func(host string, result outcome) error {
			if err := b.spend(t.Context(), host, false); err != nil || result == underWay {
				return err
			}
			return b.settle(t.Context(), host, result)
		})
	})
}

func TestAnAppWhoseOrdersFailStopsOnlyItsOwnNewOnes(t *testing.T) {
	withBudget(t, func(b *budget, try func(string, outcome) error) {
		for range maxFailuresPerHost {
			require.NoError(t, try("a.test", failed))
		}
		require.ErrorIs(t, try("a.test", failed), errBudgetSpent)
		for i := range maxFailuresPerApp - maxFailuresPerHost {
			require.NoError(t, try(fmt.Sprint("a", i), failed))
		}
		require.ErrorIs(t, try("another.test", succeeded), errBudgetSpent)
		require.NoError(t, b.spend(t.Context(), "aged.test", true), "a renewal")
		require.NoError(t, try("b.test", succeeded))
		time.Sleep(failuresWindow)
		require.NoError(t, try("a.test", succeeded))
	})
}

func TestABurstWaitsForItsOutcomesAndSuccessesAreCountedToo(t *testing.T) {
	withBudget(t, func(_ *budget, try func(string, outcome) error) {
		for i := range maxFailuresPerApp {
			require.NoError(t, try(fmt.Sprint("a", i), underWay))
		}
		began := time.Now()
		require.ErrorIs(t, try("a.test", succeeded), errBudgetSpent)
		require.Equal(t, attemptTime, time.Since(began))

		for i := range maxAttempts {
			require.NoError(t, try(fmt.Sprint("b", i), succeeded))
		}
		require.ErrorIs(t, try("b.test", succeeded), errBudgetSpent)
		time.Sleep(attemptsWindow)
		require.NoError(t, try("b.test", succeeded))
	})
}

func TestFailingAppsLeaveOrdersForOthers(t *testing.T) {
	const accountOrders, ordersPerFailure = 300, 2
	withBudget(t, func(b *budget, try func(string, outcome) error) {
		orders := 0
		for range attemptsWindow / failuresWindow {
			time.Sleep(failuresWindow)
			for _, name := range "abcdefghijklmnopqrstuvwxy" {
				for i := range 2 * maxFailuresPerApp {
					if try(fmt.Sprintf("%c%d.test", name, i), failed) == nil {
						orders += ordersPerFailure
					}
				}
			}
		}
		require.Less(t, orders, accountOrders*2/3)
		require.NoError(t, try("z.test", succeeded), "an app that has not failed")
		require.NoError(t, b.spend(t.Context(), "aged.test", true), "the renewal of a name that has not")
		require.ErrorIs(t, b.spend(t.Context(), "a0.test", true), errBudgetSpent)
		time.Sleep(attemptsWindow)
		require.NoError(t, try("a0.test", succeeded))
	})
}

func TestAnOutageOfTheIssuerIsNotHeldAgainstTheCluster(t *testing.T) {
	for _, c := range []struct{ cause, want error }{
		{syscall.ECONNREFUSED, nil},
		{acme.Problem{Status: 503}, nil},
		{acme.Problem{Status: 403}, errBudgetSpent},
	} {
		withBudget(t, func(b *budget, try func(string, outcome) error) {
			emit := b.after(func(context.Context, string, map[string]any) error { return nil })
			for i := range maxFailures {
				event := map[string]any{"identifier": fmt.Sprintf("%c%d.test", 'a'+i%26, i), "error": fmt.Errorf("order: %w", c.cause)}
				require.NoError(t, emit(t.Context(), "cert_obtaining", event))
				require.NoError(t, emit(t.Context(), "cert_failed", event))
			}
			require.ErrorIs(t, try("a0.test", succeeded), c.want)
		})
	}
}

func TestANamesNextAppHasABudgetOfItsOwn(t *testing.T) {
	withBudget(t, func(b *budget, try func(string, outcome) error) {
		for i := range maxFailuresPerApp {
			require.NoError(t, try(fmt.Sprint("a", i), failed))
		}
		require.ErrorIs(t, try("a.test", succeeded), errBudgetSpent)
		b.appAt = func(context.Context, string) (app.ID, error) { return "a.2", nil }
		require.NoError(t, try("a.test", succeeded))
	})
}
