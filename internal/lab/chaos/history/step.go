package history

import "tidewell/internal/lab/chaos/witness"

// Step is a write, mark, rewind or look of the app that is rewound. Its record is apart from
// the others', since it breaks their promises on purpose. Only writes and backups overlap other steps.
type Step struct {
	Span
	Write witness.Request `json:"write,omitzero"`
	// Made is the point of a mark, or the one that undoes a rewind, and To where a rewind goes.
	Made uint64 `json:"made,omitempty"`
	To   uint64 `json:"to,omitempty"`
	// Fork, unless zero, numbers the fork that is written to or seen. Such a look has the span in which the fork was made.
	Fork  int64  `json:"fork,omitempty"`
	Seen  *Seen  `json:"seen,omitempty"`
	Error string `json:"error,omitempty"`
	// Restored says that the fork came from the archive, and Backup that what is seen is a backup.
	Restored bool `json:"restored,omitempty"`
	Backup   bool `json:"backup,omitempty"`
	// Denied says that the history, at the end of a failed rewind's span, did not show it.
	Denied bool    `json:"denied,omitempty"`
	Listed *Listed `json:"listed,omitempty"`
}

// Listed is the app's history.
type Listed struct {
	Points []uint64 `json:"points"`
}

// Seen is what a look has found.
type Seen struct {
	witness.Contents
	Filling int64  `json:"filling"`
	Boot    uint32 `json:"boot"`
}
