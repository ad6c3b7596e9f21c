package core

import (
	"fmt"
	"slices"
	"time"
)

// Request is a call that ends later. Read its fields once Done is closed.
type Request struct {
	Index   uint64 // of its record, once that is appended
	Verdict any
	Err     error

	done   chan struct{}
	record []byte // waits here for an election
}

func newRequest() *Request { return &Request{done: make(chan struct{})} }

// Failed returns a request that has ended with err.
func Failed(err error) *Request { return newRequest().finish(err) }

// Done is closed when the request has ended.
func (r *Request) Done() <-chan struct{} { return r.done }

func (r *Request) finish(err error) *Request {
	r.Err, r.record = err, nil
	close(r.done)
	return r
}

// Propose appends a record, which must not be empty. The request ends when it is applied.
func (c *Core) Propose(record []byte) *Request {
	r := newRequest()
	c.propose(r, record)
	return r
}

func (c *Core) propose(r *Request, record []byte) {
	c.activeAt = c.now
	c.drain() // so that the log shows which index comes next
	members := c.state.Members
	if c.reign == nil {
		r.finish(ErrNotLeader)
		return
	}
	// A leader on its way out keeps the change as its last entry. With a longer log than its
	// heirs', it would refuse them votes that they may still need.
	if !slices.Contains(members.Voters, c.cfg.Self) {
		r.finish(&Behind{Node: members.Voters[0]})
		return
	}
	if c.backlogged() {
		r.finish(ErrBusy)
		return
	}
	if err := c.raft.Propose(record); err != nil {
		r.finish(fmt.Errorf("%w: %w", ErrNotLeader, err))
		return
	}
	r.Index, r.record = c.log.last().Index+1, nil
	c.proposals = append(c.proposals, r)
	c.reign.proposedAt = [2]time.Time{c.now, c.reign.proposedAt[0]}
	c.drain()
}

// abandonProposals fails the proposals after an index.
func (c *Core) abandonProposals(after uint64, err error) {
	c.proposals = slices.DeleteFunc(c.proposals, func(r *Request) bool {
		if r.Index > after {
			r.finish(err)
		}
		return r.Index > after
	})
}

// Withdraw ends a Lead or a Replace whose caller has given up. It reports false
// if the request has gone too far for that.
func (c *Core) Withdraw(r *Request, cause error) bool {
	if c.reign != nil && c.reign.change != nil && c.reign.change.request == r {
		c.reign.change = nil
	} else if i := slices.Index(c.campaign.waiters, r); i >= 0 {
		c.campaign.waiters = slices.Delete(c.campaign.waiters, i, i+1)
	} else {
		return false
	}
	r.finish(cause)
	return true
}
