// Package wire encodes what the replicas of a group say to each other.
//
// A message is a version byte, a CBOR envelope, and for kind Raft the protocol
// buffer of one Raft message.
package wire

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
)

const version = 1

// Kind is what a message asks for or says.
type Kind uint8

// These kinds need the receiver's replica loaded.
const (
	Raft      Kind = iota + 1
	Confirm        // a leader asks whether its term is still the latest; round 0 needs no answer
	Confirmed      // the answer: the sender's term
	Nudge          // lead, and bring the members up to date
)

// These kinds are handled by the host. Ask, Create and Destroy get a Report with the same round.
const (
	Ask     Kind = iota + 16
	Create       // make the group, with the members in Status
	Destroy      // remove the group for good, on the order of the replica in Status
	Report       // the sender's Status
	Offer        // fetch a copy of the sender's replica
)

// Message is one message within a group.
type Message struct {
	Kind  Kind   `cbor:"1,keyasint"`
	Group string `cbor:"2,keyasint"`
	Round uint64 `cbor:"3,keyasint,omitempty"`

	// A loaded replica describes itself in every message.
	Term      uint64       `cbor:"4,keyasint,omitempty"`
	Commit    uint64       `cbor:"5,keyasint,omitempty"`
	Last      wal.Position `cbor:"6,keyasint"`
	Floor     uint64       `cbor:"7,keyasint,omitempty"`  // from a leader: every member has the log up to here
	Pinned    bool         `cbor:"8,keyasint,omitempty"`  // from a leader: more is likely to come
	NeedsCopy bool         `cbor:"9,keyasint,omitempty"`  // the sender's machine is lost
	Match     uint64       `cbor:"11,keyasint,omitempty"` // from a leader: the receiver has acknowledged the log up to here

	History wal.History `cbor:"13,keyasint,omitempty"` // its end, from the commit index or the entries on

	// Life, in an Ask or a Report, changes each time that the sender's node starts.
	Life uint64 `cbor:"12,keyasint,omitempty"`
	// Boot goes with Life, and changes only when the sender's marks begin anew.
	Boot uint64 `cbor:"14,keyasint,omitempty"`
	// Boots, in a Create or an Ask, are those that the first voters had named before the group was made.
	Boots []uint64 `cbor:"15,keyasint,omitempty"`
	// Of, in a Report, is the node whose answer the sender passes on.
	Of peer.ID `cbor:"18,keyasint,omitempty"`
	// Sent is by the sender's clock. Echo is the last Sent that it has had from the receiver, plus the time since.
	Sent time.Duration `cbor:"16,keyasint,omitempty"`
	Echo time.Duration `cbor:"17,keyasint,omitempty"`

	Status *Status         `cbor:"10,keyasint,omitempty"`
	Raft   *raftpb.Message `cbor:"-"`
}

// Presence is what a node has of a group.
type Presence uint8

// The presences.
const (
	Absent Presence = iota // never held, removed, or its log is damaged
	Held
	Destroyed
)

// Status describes one node's replica.
type Status struct {
	Presence  Presence     `cbor:"1,keyasint,omitempty"`
	Members   wal.Members  `cbor:"2,keyasint"`
	Term      uint64       `cbor:"3,keyasint,omitempty"`
	Commit    uint64       `cbor:"4,keyasint,omitempty"`
	Last      wal.Position `cbor:"5,keyasint"`
	Leading   bool         `cbor:"6,keyasint,omitempty"`
	Led       bool         `cbor:"7,keyasint,omitempty"` // it has just heard from a leader
	NeedsCopy bool         `cbor:"8,keyasint,omitempty"`
	Removed   bool         `cbor:"9,keyasint,omitempty"`  // absent, because it gave its replica up to later members
	Base      uint64       `cbor:"10,keyasint,omitempty"` // the log holds the entries after this one
	History   wal.History  `cbor:"11,keyasint,omitempty"`
	LastWrite uint64       `cbor:"12,keyasint,omitempty"`
	Ending    *Status      `cbor:"13,keyasint,omitempty"` // if destroyed: of the replica that gave the order
	Awaits    []peer.ID    `cbor:"14,keyasint,omitempty"` // it does not vote until these have vouched for it
	Forgot    bool         `cbor:"15,keyasint,omitempty"` // it has lost entries for certain, and none that it has heard from has them
	Logless   []peer.ID    `cbor:"16,keyasint,omitempty"` // in an Ask: the members that last said that they have no log
	// Bound, in an ending, exempts the replicas whose logs have passed it.
	Bound *wal.Position `cbor:"17,keyasint,omitempty"`
}

// Whole reports whether there is a replica, and neither its log nor its machine is known to be damaged.
func (s Status) Whole() bool { return s.Presence == Held && !s.NeedsCopy }

// Lineage returns the replica's.
func (s Status) Lineage() wal.Lineage {
	return wal.Lineage{History: s.History, Term: s.Term, Commit: s.Commit}
}

var groupName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// CheckGroup rejects a name that is not safe as a folder's.
func CheckGroup(name string) error {
	if !groupName.MatchString(name) {
		return fmt.Errorf("group name %.140q is not a letter or digit followed by up to 127 of those, '.', '-' and '_'", name)
	}
	return nil
}

// Urgent reports whether the message may overtake log entries.
func (m *Message) Urgent() bool { return m.Kind != Raft || m.Raft.GetType() != raftpb.MsgApp }

// Encode returns the message's bytes.
func (m *Message) Encode() ([]byte, error) {
	sizeBytes := 128 + len(m.Group)
	for _, entry := range m.Raft.GetEntries() {
		sizeBytes += len(entry.GetData()) + 40
	}
	buf := bytes.NewBuffer(append(make([]byte, 0, sizeBytes), version))
	if err := cbor.MarshalToBuffer(m, buf); err != nil {
		return nil, err
	}
	if m.Kind != Raft {
		return buf.Bytes(), nil
	}
	return proto.MarshalOptions{}.MarshalAppend(buf.Bytes(), m.Raft)
}

// Decode reverses Encode, and rejects what no replica sends. It does not check the group's name.
func Decode(payload []byte) (*Message, error) {
	if len(payload) == 0 || payload[0] != version {
		return nil, fmt.Errorf("message is not of version %d", version)
	}
	m := new(Message)
	rest, err := cbor.UnmarshalFirst(payload[1:], m)
	if err != nil {
		return nil, fmt.Errorf("decode envelope: %w", err)
	}
	switch m.Kind {
	case Raft:
		m.Raft = new(raftpb.Message)
		if err := proto.Unmarshal(rest, m.Raft); err != nil {
			return nil, fmt.Errorf("decode Raft message: %w", err)
		}
		return m, checkRaft(m.Raft)
	case Ask, Create, Report:
		if m.Status == nil {
			return nil, errors.New("message lacks a status")
		}
	case Confirm, Confirmed, Nudge, Destroy, Offer:
	default:
		return nil, fmt.Errorf("message is of unknown kind %d", m.Kind)
	}
	return m, nil
}

func checkRaft(m *raftpb.Message) error {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return fmt.Errorf("%v does not travel between nodes", m.GetType())
	}
	// Raft takes a message with no term as its own. Only a refused pre-vote from term 0 would lack one,
	// and groups begin in term 1.
	if m.GetTerm() == 0 || len(m.GetContext()) > 0 {
		return fmt.Errorf("%v is malformed", m.GetType())
	}
	for i, entry := range m.GetEntries() {
		if entry.GetIndex() != m.GetIndex()+1+uint64(i) || entry.GetTerm() > m.GetTerm() {
			return errors.New("entries are out of order")
		}
	}
	return nil
}
