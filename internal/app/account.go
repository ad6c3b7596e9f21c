package app

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
)

// AccountID names one account for ever: its name, a hyphen and a random part. The empty one is the operator.
type AccountID string

const (
	// maxAccountName keeps a stack's ID, which has it, within a group's name.
	maxAccountName     = 32
	accountRandomChars = 8
)

// NewAccountID returns a fresh identity for the account called name.
func NewAccountID(name string) AccountID {
	return AccountID(name + "-" + strings.ToLower(rand.Text()[:accountRandomChars]))
}

// Name returns "" for the operator.
func (a AccountID) Name() string { return string(a[:max(0, len(a)-1-accountRandomChars)]) }

// CheckAccountName reports whether name can be an account's.
func CheckAccountName(name string) error {
	if !namePattern.MatchString(name) || len(name) > maxAccountName {
		return fmt.Errorf("bad account name %.70q: use 1 to %d lower-case letters, digits and inner hyphens", name, maxAccountName)
	}
	return nil
}

// NewApp is NewID for an app of the account. The owner is part of the ID, so no copy
// of the stack, however old, can be without it: see journal/design/accounts.md.
func (a AccountID) NewApp(name string) ID {
	if a == "" {
		return NewID(name)
	}
	return NewID(name) + "." + ID(a)
}

// Account returns the stack's owner.
func (id ID) Account() AccountID {
	_, rest, _ := strings.Cut(string(id), ".")
	_, account, _ := strings.Cut(rest, ".")
	return AccountID(account)
}

// Suspension has a bit for each order that keeps a stack from running. Its values are stored.
type Suspension uint8

// The orders. Ending one leaves the other.
const (
	SuspendedAlone Suspension = 1 << iota
	SuspendedWithAccount
)

// With returns s with that order in force, or not.
func (s Suspension) With(order Suspension, inForce bool) Suspension {
	if inForce {
		return s | order
	}
	return s &^ order
}

// ErrSuspended means that an app may not run.
var ErrSuspended = errors.New("the app is suspended, and only the operator can resume it")

// Standing is a stack's suspension, with the number of the last order of its account that it has followed.
type Standing struct {
	Suspension
	AccountOrder int64
}
