// Package known marks a test of an open bug as expected to fail.
//
// The test sets up its fault and runs its control with the real *testing.T, so a failure there is a failure.
// Only its assertions of the right behaviour go inside Bug or Race:
//
//	known.Bug(t, "wake-header-missing", func(t known.T) { assert.Equal(t, "image", header) })
//
// The name is that of an entry in journal/bugs/open. A fix removes the wrapper and keeps the assertions.
package known

import (
	"fmt"
	"strings"
	"sync"
)

// T takes the assertions of the packages assert and require.
type T interface {
	Helper()
	Errorf(format string, args ...any)
	FailNow()
}

// Test is the part of *testing.T that gets the verdict.
type Test interface {
	Helper()
	Errorf(format string, args ...any)
	Logf(format string, args ...any)
}

// Bug expects an assertion in check to fail. The test fails if none does.
func Bug(t Test, entry string, check func(t T)) {
	t.Helper()
	if !shows(t, entry, check) {
		t.Errorf("the bug %s has gone: make this a plain test, and close its entry in the journal", entry)
	}
}

// Race is Bug for one that shows only now and then, or only on some machines. It never fails the test.
func Race(t Test, entry string, check func(t T)) {
	t.Helper()
	if !shows(t, entry, check) {
		t.Logf("the open bug %s did not show this time", entry)
	}
}

func shows(t Test, entry string, check func(t T)) bool {
	t.Helper()
	r := &recorder{}
	r.run(check)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.failures) > 0 {
		t.Logf("expected failure, of the open bug %s: %s", entry, strings.Join(r.failures, "\n"))
	}
	return len(r.failures) > 0
}

type recorder struct {
	mu       sync.Mutex
	failures []string
}

func (r *recorder) run(check func(t T)) {
	defer func() {
		if cause := recover(); cause != nil && cause != r {
			panic(cause)
		}
	}()
	check(r)
}

func (r *recorder) Helper()  {}
func (r *recorder) FailNow() { panic(r) }

func (r *recorder) Errorf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, fmt.Sprintf(format, args...))
}
