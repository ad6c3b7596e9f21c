package fleet

import (
	"fmt"
	"slices"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// stored is what a test stack is known to hold.
type stored struct {
	witness.Contents
	open map[int64]bool // calls whose outcome their client never learnt, and which may yet take effect
}

func openCalls(run *history.Run, stack string) map[int64]bool {
	open := map[int64]bool{}
	for _, c := range run.Calls {
		if c.Stack == stack && !c.Acknowledged() && c.Outcome != "refused" {
			open[c.ID] = true
		}
	}
	return open
}

// compare lets an open call take effect once. From then on every replica must have it.
func (s *stored) compare(got witness.Contents) error {
	lateRows, rowsKept := beyond(got.Rows, s.Rows)
	late := slices.Clone(got.Appended[min(len(s.Appended), len(got.Appended)):])
	for _, row := range lateRows {
		late = append(late, row.ID)
	}
	isRight := got.Unsound == "" && rowsKept && len(got.Appended) >= len(s.Appended) && slices.Equal(got.Appended[:len(s.Appended)], s.Appended)
	for _, id := range late {
		isSeen := slices.Contains(s.Appended, id) || slices.ContainsFunc(s.Rows, func(r witness.Row) bool { return r.ID == id })
		isRight, s.open[id] = isRight && s.open[id] && !isSeen, false
	}
	if !isRight || slices.ContainsFunc(lateRows, func(r witness.Row) bool { return r.Damaged }) {
		return fmt.Errorf("%w: %d rows and %d lines are not the %d and %d of its last audit; new are %v %s",
			bench.ErrBadRows, len(got.Rows), len(got.Appended), len(s.Rows), len(s.Appended), late, got.Unsound)
	}
	s.Contents = got
	return nil
}

// beyond returns the rows that got has besides those wanted, and whether it has all of them.
func beyond(got, want []witness.Row) (more []witness.Row, hasAll bool) {
	lacking := map[witness.Row]bool{}
	for _, row := range want {
		lacking[row] = true
	}
	for _, row := range got {
		if !lacking[row] {
			more = append(more, row)
		}
		delete(lacking, row)
	}
	return more, len(lacking) == 0
}
