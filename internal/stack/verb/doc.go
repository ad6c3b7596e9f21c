// Package verb has what an operator does to a stack: deploy, run, back up, mark, rewind, move, renew and destroy.
//
// Each is a plain procedure. It holds no state of the stack's life cycle, and gets in only by a stack.Visit.
package verb
