package certs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestFailingAppsLeaveOrdersForOthers(t *testing.T) {
	const accountOrders, ordersPerFailure = 300, 2
	orders := 0
	withBudget(t, func(_ *budget, try func(string, outcome) error) {
		for range attemptsWindow / failuresWindow {
			for _, name := range "abcde" {
				for i := range 2 * maxFailuresPerApp {
					if try(fmt.Sprintf("%c%d.test", name, i), failed) == nil {
						orders += ordersPerFailure
					}
				}
			}
			time.Sleep(failuresWindow)
		}
	})
	known.Bug(t, "tenants-spend-certificate-orders", func(t known.T) { require.Less(t, orders, accountOrders) })
}
