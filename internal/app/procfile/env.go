package procfile

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// The dotenv libraries expand $NAME, which silently shortens a password such as
// pa$SWORD. Here a value is what was typed.
var (
	envBlank = regexp.MustCompile(`^[\t\p{Zs}]*(?:#.*)?(?:\n|$)`)
	envLine  = regexp.MustCompile(`^[\t\p{Zs}]*(?:export[\t\p{Zs}]+)?([A-Za-z_][A-Za-z0-9_.]*)[\t\p{Zs}]*=` +
		`(?:[\t\p{Zs}]*(?:"((?:[^"\\]|\\(?s:.))*)"|'([^']*)'|\x60([^\x60]*)\x60)[\t\p{Zs}]*(?:#.*)?|(.*))(?:\n|$)`)
	envComment = regexp.MustCompile(`[\t\p{Zs}]#.*`)
	envEscapes = strings.NewReplacer(`\n`, "\n", `\r`, "\r", `\t`, "\t", `\"`, `"`, `\$`, `$`, `\\`, `\`)
)

// ParseEnv reads a .env file: KEY=VALUE lines, where a value may be in quotes and
// then span lines. Errors never quote the file, which holds secrets.
func ParseEnv(data []byte) (map[string]string, error) {
	text, err := Decode(data)
	if err != nil {
		return nil, err
	}
	env := map[string]string{}
	for line := 1; text != ""; {
		consumed := envBlank.FindString(text)
		if consumed == "" {
			match := envLine.FindStringSubmatch(text)
			if match == nil {
				return nil, fmt.Errorf("line %d is not KEY=VALUE: fix it, or start it with # to leave it out", line)
			}
			bare := strings.TrimSpace(envComment.ReplaceAllString(match[5], ""))
			if strings.IndexAny(bare, "\"'`") == 0 {
				return nil, fmt.Errorf("line %d: the quotes in the value of %s do not match: close them at its end", line, match[1])
			}
			consumed, env[match[1]] = match[0], envEscapes.Replace(match[2])+match[3]+match[4]+bare
		}
		line += strings.Count(consumed, "\n")
		text = text[len(consumed):]
	}
	return env, nil
}

var envReference = regexp.MustCompile(`\$\{[A-Za-z_][^}]*\}|\$\([a-z][^)]*\)|\$([A-Za-z_]\w*)`)

// Unexpanded returns the variables with what other readers would replace: ${NAME}, $(command), or $NAME of one of them.
func Unexpanded(env map[string]string) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(env)) {
		if slices.ContainsFunc(envReference.FindAllStringSubmatch(env[name], -1), func(match []string) bool {
			_, isSet := env[match[1]]
			return isSet || match[1] == ""
		}) {
			names = append(names, name)
		}
	}
	return names
}

var (
	envPlain  = regexp.MustCompile(`^[A-Za-z0-9_.,:/@+=-]*$`)
	envQuoter = strings.NewReplacer("\n", `\n`, "\r", `\r`, "\t", `\t`, `"`, `\"`, `$`, `\$`, `\`, `\\`)
)

// FormatEnv writes env, in name order, as ParseEnv reads it.
func FormatEnv(env map[string]string) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(env)) {
		value := env[name]
		if !envPlain.MatchString(value) {
			value = `"` + envQuoter.Replace(value) + `"`
		}
		fmt.Fprintf(&text, "%s=%s\n", name, value)
	}
	return text.String()
}
