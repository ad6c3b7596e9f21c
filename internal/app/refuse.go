package app

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits on Release.Refuse, which each request is compared with.
const maxRules, maxRuleBytes = 64, 200

// Refuses reports whether a rule matches all of a request's decoded path.
func (r Release) Refuses(path string) bool {
	return slices.ContainsFunc(r.Refuse, func(rule string) bool { return matches(rule, path) })
}

// matches takes a star for any text, slashes included.
func matches(rule, path string) bool {
	piece, rule, hasStar := strings.Cut(rule, "*")
	path, found := strings.CutPrefix(path, piece)
	if !hasStar {
		return found && path == ""
	}
	for found {
		if piece, rule, hasStar = strings.Cut(rule, "*"); !hasStar {
			return strings.HasSuffix(path, piece)
		}
		_, path, found = strings.Cut(path, piece)
	}
	return false
}

// CheckRules reports the first rule for Release.Refuse that would not do what its author means.
func CheckRules(rules []string) error {
	if len(rules) > maxRules {
		return fmt.Errorf("%d paths to refuse: the limit is %d", len(rules), maxRules)
	}
	for _, rule := range rules {
		switch {
		case len(rule) > maxRuleBytes || !utf8.ValidString(rule) || strings.ContainsFunc(rule, unicode.IsControl):
			return fmt.Errorf("bad path to refuse %.60q: use one line of up to %d bytes", rule, maxRuleBytes)
		case !strings.HasPrefix(rule, "/") && !strings.HasPrefix(rule, "*"):
			return fmt.Errorf("bad path to refuse %q: begin with / or *, as in '/wp-*' or '*.php', and quote it", rule)
		case strings.ContainsAny(rule, "?#%"):
			return fmt.Errorf("bad path to refuse %q: a rule sees the decoded path and no query, and * is its only wildcard", rule)
		case strings.Trim(strings.TrimPrefix(rule, "/"), "*") == "" && rule != "/":
			return fmt.Errorf("the rule %q would refuse every request", rule)
		}
	}
	return nil
}
