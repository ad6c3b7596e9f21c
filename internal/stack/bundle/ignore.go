package bundle

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

// ignoreRule is one line of a .gitignore-style file. It judges a path by itself: what is
// under a folder is left out only because the walk does not enter that folder.
type ignoreRule struct {
	path               *regexp.Regexp
	keeps, foldersOnly bool
}

type ignoreRules []ignoreRule

var (
	// ignoreToken is a step of stars, a run of them, an escape, a class, or any other character.
	ignoreToken    = regexp.MustCompile(`(?s)/\*\*+(?:/\*\*+)*(?:/|$)|\*+|\\.|\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]|.`)
	classToken     = regexp.MustCompile(`(?s)\[:[a-z]+:\]|\\.|.`)
	trailingSpaces = regexp.MustCompile(`(?s)^((?:\\.|[^\\])*?) +$`)
)

func parseIgnore(patterns []string) (rules ignoreRules, _ error) {
	for _, line := range patterns {
		var rule ignoreRule
		pattern := trailingSpaces.ReplaceAllString(line, "$1")
		pattern, rule.keeps = strings.CutPrefix(pattern, "!")
		pattern, rule.foldersOnly = strings.CutSuffix(pattern, "/")
		if !strings.Contains(pattern, "/") {
			pattern = "**/" + pattern
		}
		pattern = "/" + strings.TrimPrefix(pattern, "/")
		var err error
		if rule.path, err = regexp.Compile("(?s)^" + ignoreToken.ReplaceAllStringFunc(pattern, translateToken) + "$"); err != nil {
			return nil, fmt.Errorf("bad pattern %q of files to leave out: check its [...]", line)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func translateToken(token string) string {
	switch {
	case strings.HasPrefix(token, "/**") && strings.HasSuffix(token, "/"):
		return `/(?:.*/)?`
	case strings.HasPrefix(token, "/**"):
		return `/.+`
	case token[0] == '*':
		return `[^/]*`
	case token == "?":
		return `[^/]`
	case token[0] == '[' && len(token) > len("[]"):
		members := token[1 : len(token)-1]
		if members[0] == '!' || members[0] == '^' {
			return "[^/-/" + classToken.ReplaceAllStringFunc(members[1:], translateMember) + "]" // as a range, so that a - may follow
		}
		return "[" + classToken.ReplaceAllStringFunc(members, translateMember) + "]"
	}
	return literal(token)
}

func translateMember(member string) string {
	if member == "-" || strings.HasPrefix(member, "[:") {
		return member
	}
	return literal(member)
}

// literal matches one character, which may be escaped.
func literal(token string) string {
	characters := []rune(token)
	return fmt.Sprintf(`\x{%x}`, characters[len(characters)-1])
}

// leaveOut follows the last rule that matches.
func (rules ignoreRules) leaveOut(name string, isFolder bool) bool {
	for _, rule := range slices.Backward(rules) {
		if (isFolder || !rule.foldersOnly) && rule.path.MatchString("/"+name) {
			return !rule.keeps
		}
	}
	return false
}

// Without returns what Pack would take of files.
func Without(files fs.FS, exclude []string) (fs.FS, error) {
	rules, err := parseIgnore(exclude)
	return packed{files, rules}, err
}

type packed struct {
	all   fs.FS
	rules ignoreRules
}

func (p packed) Stat(name string) (fs.FileInfo, error) {
	info, err := fs.Stat(p.all, name)
	for at := name; err == nil && at != "."; at = path.Dir(at) {
		if p.rules.leaveOut(at, at != name || info.IsDir()) {
			return nil, fs.ErrNotExist
		}
	}
	return info, err
}

func (p packed) Open(name string) (fs.File, error) {
	if _, err := p.Stat(name); err != nil {
		return nil, err
	}
	return p.all.Open(name)
}

func (p packed) ReadDir(name string) ([]fs.DirEntry, error) {
	if _, err := p.Stat(name); err != nil {
		return nil, err
	}
	entries, err := fs.ReadDir(p.all, name)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return p.rules.leaveOut(path.Join(name, e.Name()), e.IsDir()) }), err
}
