package schedulers

import (
	"encoding/json"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

func nodeDependencies(_, text string) []string {
	var manifest struct{ Dependencies, OptionalDependencies map[string]any }
	_ = json.Unmarshal([]byte(text), &manifest) // a field of another type spoils no other
	return slices.AppendSeq(slices.Collect(maps.Keys(manifest.Dependencies)), maps.Keys(manifest.OptionalDependencies))
}

var (
	pythonName = regexp.MustCompile(`^\s*([A-Za-z0-9][\w.-]*)`)
	separators = regexp.MustCompile(`[-_.]+`)
	inclusion  = regexp.MustCompile(`(?m)^\s*(?:-r|--requirement)[ =]*(\S+)`)
)

func pythonDependencies(name, text string) (names []string) {
	requirements := strings.Split(text, "\n")
	if base := path.Base(name); base == "pyproject.toml" || base == "Pipfile" {
		var manifest struct {
			Project struct{ Dependencies []string }
			Tool    struct {
				Poetry struct{ Dependencies map[string]any }
			}
			Packages map[string]any
		}
		_ = toml.Unmarshal([]byte(text), &manifest) // no installer reads a broken one either
		requirements = slices.AppendSeq(slices.AppendSeq(manifest.Project.Dependencies, maps.Keys(manifest.Tool.Poetry.Dependencies)), maps.Keys(manifest.Packages))
	}
	for _, requirement := range requirements {
		if match := pythonName.FindStringSubmatch(requirement); match != nil {
			names = append(names, separators.ReplaceAllString(strings.ToLower(match[1]), "-"))
		}
	}
	return names
}

func includedRequirements(name, text string) (names []string) {
	for _, match := range inclusion.FindAllStringSubmatch(text, maxManifests) {
		names = append(names, path.Join(path.Dir(name), match[1]))
	}
	return names
}

var (
	gemLine   = regexp.MustCompile(`^\s*gem[\s(]+["']([\w.-]+)["']`)
	groupLine = regexp.MustCompile(`^(\s*)group\b.*\bdo\b`)
	// forDevelopers matches a list of groups that has no other than these two.
	forDevelopers = regexp.MustCompile(`\bgroups?\b(?:[\s:=>(\[,"']|%[iw]|development|test)*(?:development|test)[\s"'\])]*(?:$|\bdo\b|,\s*\w+:)`)
)

func rubyDependencies(_, text string) (names []string) {
	skipUntil := "" // the line that ends a group for developers
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		line = strings.TrimRight(line, " \t\r\n")
		group, gem := groupLine.FindStringSubmatch(line), gemLine.FindStringSubmatch(line)
		switch {
		case skipUntil != "":
			if strings.HasSuffix(skipUntil, line) && strings.HasSuffix(line, "end") {
				skipUntil = ""
			}
		case forDevelopers.MatchString(line):
			if group != nil && !strings.HasSuffix(line, "end") {
				skipUntil = group[1] + "end"
			}
		case gem != nil:
			names = append(names, gem[1])
		}
	}
	return names
}

// goRequirement leaves out the major version, and matches no replacement.
var goRequirement = regexp.MustCompile(`(?m)^[ \t]*(?:require\s+)?"?(\S+?)(?:/v\d+)?"?[ \t]+v\d\S*[ \t\r]*(//.*)?$`)

func goDependencies(_, text string) (names []string) {
	for _, match := range goRequirement.FindAllStringSubmatch(text, -1) {
		if !strings.HasPrefix(strings.TrimLeft(match[2], "/ \t"), "indirect") {
			names = append(names, match[1])
		}
	}
	return names
}
