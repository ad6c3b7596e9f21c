package detect

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewell/internal/build/plan"
)

// ask is one place that may name a version.
type ask struct{ file, version string }

func firstAsk(r plan.Runtime, asks ...ask) plan.Runtime {
	for _, a := range asks {
		if a.version = strings.TrimSpace(a.version); a.version == "latest" || a.version == "system" {
			break
		} else if a.version != "" {
			r.Want, r.AskedIn = a.version, a.file
			break
		}
	}
	return r
}

// bareVersion matches a version without a prefix such as "ruby-" or "v", or RVM's @gemset.
const bareVersion = `(?i:c?python[-@]?|ruby-|go|v|prefix:)?([^#@\s]+)`

// versionFile reads one such as .nvmrc.
func (f *folder) versionFile(name string) ask {
	return ask{name, find(`(?m)^\s*`+bareVersion, f.text(name))}
}

// toolVersion reads the files of mise and asdf, in mise's order.
func (f *folder) toolVersion(names ...string) ask {
	for _, file := range []string{".mise.toml", "mise.toml", "mise/config.toml", ".mise/config.toml", ".config/mise.toml", ".config/mise/config.toml"} {
		var config struct{ Tools map[string]any }
		f.toml(file, &config)
		for _, name := range append(names, "core:"+names[0]) {
			if value, isSet := config.Tools[name]; isSet {
				return ask{file, find(bareVersion, miseVersion(value))}
			}
		}
	}
	return ask{".tool-versions", find(`(?m)^\s*(?:`+strings.Join(names, "|")+`)[ \t]+`+bareVersion, f.text(".tool-versions"))}
}

// miseVersion takes the first of a list, which is the one that runs.
func miseVersion(value any) string {
	if list, isList := value.([]any); isList && len(list) > 0 {
		value = list[0]
	}
	return cmp.Or(textIn(value, "version"), textIn(value, "prefix"), fmt.Sprint(value))
}

// longTermLines has the names of Node 4, 6 and so on.
var longTermLines = strings.Fields("argon boron carbon dubnium erbium fermium gallium hydrogen iron jod krypton lithium")

// nodeRange leaves a name that it does not know as it is, for the plan's check to refuse.
func nodeRange(version string) string {
	version = strings.ToLower(version)
	line := slices.Index(longTermLines, find(`^(?:lts[/-])?(\w+)$`, version))
	if matches(`^lts(/\*|/latest|/-\d)?$`, version) {
		back, _ := strconv.Atoi(find(`(\d)`, version))
		line = len(longTermLines) - 1 - back
	}
	if line >= 0 {
		return strconv.Itoa(4 + 2*line)
	} else if slices.Contains([]string{"*", "node", "stable", "latest", "current"}, version) {
		return ""
	}
	return version
}

// versionClause has an operator, numbers, and perhaps a wildcard or the sign of a pre-release.
var versionClause = regexp.MustCompile(`(~[=>]|[<>]=?|!=|={1,3})\s*v?(\d+(?:\.\d+){0,2})(\.\*|[-_.]?(?:alpha|beta|preview|pre|dev|rc|a|b|c)[-_.]?\d*)?`)

// asRange rewrites Python's and Ruby's notation for final versions in npm's. To them a missing number is zero, and to npm any.
func asRange(versions string) string {
	return versionClause.ReplaceAllStringFunc(versions, func(clause string) string {
		match := versionClause.FindStringSubmatch(clause)
		sign, numbers, rest := match[1], match[2], match[3]
		if sign[0] == '=' {
			sign = ""
		}
		missing := 2 - strings.Count(numbers, ".")
		whole := numbers + strings.Repeat(".0", missing)
		switch isPessimistic := strings.HasPrefix(sign, "~"); {
		case isPessimistic && missing == 0:
			return "~" + numbers
		case isPessimistic:
			return "^" + numbers
		case rest == ".*":
			return sign + numbers + rest
		case rest == "" && (sign == ">=" || sign == "<"):
			return clause
		case rest == "":
			return sign + whole
		case sign == "":
			return whole + "-" + strings.TrimLeft(rest, "-_.")
		case sign == "!=":
			return "*"
		case sign[0] == '>':
			return ">=" + whole
		}
		return "<" + whole
	})
}
