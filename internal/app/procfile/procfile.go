// Package procfile reads the small text files that describe an app: its Procfile,
// .env, tidewell.toml and .tidewellignore. A byte order mark, CRLF line ends,
// comments and blank lines never change what a file means.
package procfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes bounds each of these files.
const MaxFileBytes = 1 << 20

// Procfile holds an app's shell commands.
type Procfile struct {
	Web     string
	Release string // runs before a new version serves; may be empty
	// Others has the remaining lines, in order.
	Others []Process
}

// Process is a line of a Procfile.
type Process struct{ Name, Command string }

// OnDemand reports whether the line, by custom, names a command for a person to run.
func (p Process) OnDemand() bool { return p.Name == "console" || p.Name == "rake" }

var processLine = regexp.MustCompile(`^([A-Za-z0-9_-]+)[\s\p{Zs}]*:(.*)$`)

// Parse reads a Procfile.
func Parse(data []byte) (Procfile, error) {
	text, err := Decode(data)
	if err != nil {
		return Procfile{}, err
	}
	var file Procfile
	seen := map[string]bool{}
	for i, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		match := processLine.FindStringSubmatch(line)
		if match == nil {
			return Procfile{}, fmt.Errorf(`line %d: %.60q is not "TYPE: COMMAND": keep each command on one line, as in "web: node server.js"`, i+1, line)
		}
		kind, command := strings.ToLower(match[1]), unquote(strings.TrimSpace(match[2]))
		switch {
		case seen[kind]:
			return Procfile{}, fmt.Errorf("line %d: a second %q line: keep one", i+1, kind)
		case command == "" || command[0] == '#':
			return Procfile{}, fmt.Errorf("line %d: %q has no command: write one after the colon", i+1, kind)
		case kind == "web":
			file.Web = command
		case kind == "release":
			file.Release = command
		default:
			file.Others = append(file.Others, Process{kind, command})
		}
		seen[kind] = true
	}
	if file.Web == "" && len(file.Others) > 0 {
		return Procfile{}, errors.New(`no "web" line: add one, as in "web: node server.js". Workers run beside a server, so if the app has no pages, ` +
			`add "web: python3 -m http.server $PORT --directory /dev/null", which serves nothing`)
	} else if file.Web == "" {
		return Procfile{}, errors.New(`no "web" line: add one, as in "web: node server.js"`)
	}
	return file, nil
}

var quotedCommand = regexp.MustCompile(`^(?:"([^"]*)"|'([^']*)')(?:\s+#.*)?$`)

// unquote removes YAML-style quotes around a whole command, which the shell would
// take for the name of one program. Other quotes, and comments, are the shell's.
func unquote(command string) string {
	if match := quotedCommand.FindStringSubmatch(command); match != nil {
		return strings.TrimSpace(match[1] + match[2])
	}
	return command
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Decode turns UTF-8, or UTF-16 with a byte order mark, into text with \n line ends.
func Decode(data []byte) (string, error) {
	if len(data) > MaxFileBytes {
		return "", errors.New("the file is over 1 MiB: check that it is the right one")
	}
	wasUTF8 := utf8.Valid(data) // else a replacement character stands for bytes that are lost
	data, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), data)
	text := lineEnds.Replace(string(data))
	if err != nil || strings.Contains(text, "\x00") || !wasUTF8 && strings.ContainsRune(text, utf8.RuneError) {
		return "", errors.New("the file is not UTF-8 text: save it as UTF-8")
	}
	return text, nil
}

// ParseIgnore returns the patterns of a .gitignore-style file.
func ParseIgnore(data []byte) ([]string, error) {
	text, err := Decode(data)
	var patterns []string
	for line := range strings.SplitSeq(text, "\n") {
		if strings.TrimSpace(line) != "" && line[0] != '#' {
			patterns = append(patterns, line)
		}
	}
	return patterns, err
}
