package detect

import (
	"path"
	"regexp"
	"strings"
)

// Patterns of what a comment's sign may stand in without beginning one.
const (
	shortString = `"(?:[^"\\\n]|\\(?s:.))*"|'(?:[^'\\\n]|\\(?s:.))*'`
	longString  = `"""(?:[^\\]|\\(?s:.))*?"""|'{3}(?:[^\\]|\\(?s:.))*?'{3}`
	template    = "`(?:[^`\\\\]|\\\\(?s:.))*`"
	// scriptPattern is a regular expression of JavaScript's, which what precedes it tells from a division.
	scriptPattern = `[=(,:[!&|?]\s*/(?:[^/*\\\n[]|\\.|\[(?:[^]\\\n]|\\.)*])(?:[^/\\\n[]|\\.|\[(?:[^]\\\n]|\\.)*])*/`
)

// Each of these matches a comment, or as its group a piece to pass over. Python's long strings count as comments, for which they often stand.
var (
	pythonComment = regexp.MustCompile(longString + `|#.*|(` + shortString + `)`)
	scriptComment = regexp.MustCompile(`//.*|/\*(?s:.*?)\*/|(` + shortString + `|` + template + `|` + scriptPattern + `)`)
	hashComment   = regexp.MustCompile(`(?m)^=begin\b(?s:.*?)^=end\b|#.*|(` + shortString + `|[\w${]#)`)
)

// code is scan without the comments, which must decide nothing.
func (f *folder) code(names ...string) string {
	var all strings.Builder
	for _, name := range names {
		comment := hashComment
		if path.Ext(name) == ".py" {
			comment = pythonComment
		} else if scriptName.MatchString(name) {
			comment = scriptComment
		}
		all.WriteString(comment.ReplaceAllString(f.scan(name), "$1"))
	}
	return all.String()
}

var scriptName = regexp.MustCompile(`\.[cm]?[jt]s$`)
