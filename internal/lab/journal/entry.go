package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"math"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// An entry starts with its title, and then with one of these lines.
var (
	bugHead  = regexp.MustCompile(`\A# (.+)\n\nStatus: (open|partly fixed|fixed|closed)\. Rank ([ABC])(\d*)\b`)
	noteHead = regexp.MustCompile(`\A# .+\n\nTopic: ([^.\n]+)\. (.+)\n`)
)

// linkedText finds the links of a summary, which would lead elsewhere from the index.
var linkedText = regexp.MustCompile(`\[([^\]]+)\]\([^)]+\)`)

// note is a design decision or the account of a run.
type note struct{ path, topic, summary string }

type bug struct {
	path, title, status string
	class, number       string // together, its rank
}

func (b bug) isOpen() bool { return b.status == "open" || b.status == "partly fixed" }

// place is where the bug's entry belongs.
func (b bug) place() string {
	if b.isOpen() {
		return "journal/bugs/open/" + path.Base(b.path)
	}
	return "journal/bugs/fixed/" + path.Base(b.path)
}

// order puts a rank with no number last in its class.
func (b bug) order() int {
	if number, err := strconv.Atoi(b.number); err == nil {
		return number
	}
	return math.MaxInt
}

func entryName(file string) string { return strings.TrimSuffix(path.Base(file), ".md") }

// readBugs returns all bugs, worst first.
func readBugs(tree fs.FS) ([]bug, error) {
	var bugs []bug
	err := eachHead(tree, "journal/bugs/*/*.md", bugHead, func(file string, head []string) {
		bugs = append(bugs, bug{path: file, title: head[1], status: head[2], class: head[3], number: head[4]})
	})
	slices.SortFunc(bugs, func(a, b bug) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.order(), b.order()), cmp.Compare(entryName(a.path), entryName(b.path)))
	})
	return bugs, err
}

func readNotes(tree fs.FS, folder string) ([]note, error) {
	var notes []note
	err := eachHead(tree, "journal/"+folder+"/*.md", noteHead, func(file string, head []string) {
		notes = append(notes, note{path: file, topic: head[1], summary: linkedText.ReplaceAllString(head[2], "$1")})
	})
	slices.SortStableFunc(notes, func(a, b note) int { return cmp.Compare(a.topic, b.topic) })
	return notes, err
}

func eachHead(tree fs.FS, pattern string, head *regexp.Regexp, found func(file string, head []string)) error {
	return eachFile(tree, pattern, func(file, text string) error {
		match := head.FindStringSubmatch(text)
		if match == nil {
			return fmt.Errorf("%s: its first lines must match %s", file, head)
		}
		found(file, match)
		return nil
	})
}

func eachFile(tree fs.FS, pattern string, visit func(file, text string) error) error {
	files, err := fs.Glob(tree, pattern)
	if err != nil {
		return err
	}
	for _, file := range files {
		text, err := fs.ReadFile(tree, file)
		if err != nil {
			return err
		}
		if err := visit(file, string(text)); err != nil {
			return err
		}
	}
	return nil
}
