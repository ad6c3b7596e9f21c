package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
)

const (
	keyBytes  = 16
	textWords = 160
)

var (
	words    = strings.Fields(os.Getenv("WORDS"))
	heapKind = os.Getenv("HEAP")
	entries  = number(os.Getenv("ENTRIES"))
)

type record interface {
	content() []byte
	weight() int
}

type flat struct{ key, body string }

func (f *flat) content() []byte { return []byte(f.key + f.body) }
func (f *flat) weight() int     { return int(f.key[0]) + int(f.body[len(f.body)-1]) }

type entry struct {
	name  string
	count int
}

type nested []*entry

func (n nested) content() (text []byte) {
	for _, e := range n {
		text = fmt.Appendf(text, "%s:%d;", e.name, e.count)
	}
	return text
}

func (n nested) weight() (sum int) {
	for _, e := range n {
		sum += e.count + int(e.name[0])
	}
	return sum
}

func newRecord(data []byte) record {
	switch heapKind {
	case "objects":
		n := make(nested, entries)
		for i := range n {
			n[i] = &entry{words[data[4*i]] + "-" + words[data[4*i+1]], int(binary.BigEndian.Uint16(data[4*i+2:]))}
		}
		return n
	case "text":
		var text [textWords]string
		for i := range text {
			text[i] = words[data[i]]
		}
		data = []byte(strings.Join(text[:], " "))
	}
	return &flat{string(data[:keyBytes]), string(data[keyBytes:])}
}
