package app

import (
	"regexp"
	"strings"
)

// reference matches what stands for an address of the stack's, or with a second $ for that very text.
// No other $ means anything, so that passwords stay as they are typed.
var reference = regexp.MustCompile(`\$?\$\{(?:DATABASE_URL|REDIS_URL)\}`)

// HasReference reports whether Resolve would change a value.
func HasReference(value string) bool { return reference.MatchString(value) }

// Resolve replaces ${DATABASE_URL} and ${REDIS_URL} with their values.
func Resolve(value string, addresses map[string]string) string {
	return reference.ReplaceAllStringFunc(value, func(found string) string {
		if strings.HasPrefix(found, "$$") {
			return found[1:]
		}
		return addresses[strings.Trim(found, "${}")]
	})
}
