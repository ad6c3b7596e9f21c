package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

const (
	indexPath  = "journal/README.md"
	readmePath = "README.md"
)

var (
	pages   = []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*/*.md", "journal/bugs/*/*.md"}
	bugLink = regexp.MustCompile(`\b(?:open|fixed)/[a-z0-9-]+\.md`)
)

// changes is what a tree lacks to be tidy.
type changes struct {
	write  map[string]string
	remove []string
}

func plan(tree fs.FS) (changes, error) {
	todo := changes{write: map[string]string{}}
	bugs, err := readBugs(tree)
	if err != nil {
		return todo, err
	}
	want, err := refile(tree, bugs)
	if err != nil {
		return todo, err
	}
	beforeIssues, _, _ := strings.Cut(want[readmePath], knownIssuesHeading)
	want[readmePath] = beforeIssues + knownIssues(bugs)
	if want[indexPath], err = index(tree, bugs); err != nil {
		return todo, err
	}
	for file, text := range want {
		if has, _ := fs.ReadFile(tree, file); string(has) != text {
			todo.write[file] = text
		}
	}
	for _, b := range bugs {
		if b.path != b.place() {
			todo.remove = append(todo.remove, b.path)
		}
	}
	return todo, nil
}

// refile returns every page under its right path, with its links to bugs mended.
func refile(tree fs.FS, bugs []bug) (map[string]string, error) {
	places, links := map[string]string{}, map[string]string{}
	for _, b := range bugs {
		name := path.Base(b.path)
		if links[name] != "" {
			return nil, fmt.Errorf("%s is among both the open and the fixed bugs", name)
		}
		places[b.path], links[name] = b.place(), strings.TrimPrefix(b.place(), "journal/bugs/")
	}
	want := map[string]string{}
	for _, pattern := range pages {
		err := eachFile(tree, pattern, func(file, text string) error {
			want[cmp.Or(places[file], file)] = bugLink.ReplaceAllStringFunc(text, func(link string) string {
				return cmp.Or(links[path.Base(link)], link)
			})
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return want, nil
}
