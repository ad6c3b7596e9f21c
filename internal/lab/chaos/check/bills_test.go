package check

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/lab/chaos/history"
)

func TestABillIsShortOnlyAfterAFault(t *testing.T) {
	for name, test := range map[string]struct {
		requests       int64
		killed, broken bool
	}{
		"exact": {requests: 20}, "with the doubtful one": {requests: 21}, "too many": {requests: 22, killed: true, broken: true},
		"short": {requests: 19, broken: true}, "short after a kill": {requests: 10, killed: true}, "shrunk": {requests: 9, killed: true, broken: true},
	} {
		record := &history.Run{Bills: []*history.Bill{
			{Span: history.Span{Start: 1, End: 2}, Requests: 10, Answered: 10},
			{Span: history.Span{Start: 5, End: 6}, Requests: test.requests, Answered: 20, Doubtful: 1},
		}}
		if test.killed {
			record.Faults = []*history.Fault{{Span: history.Span{Start: 3, End: 4}, Kind: history.Kill}}
		}
		var v Verdict
		checkUsage(index(record), &v)
		assert.Equal(t, test.broken, len(v.Violations) > 0, name)
	}
}
