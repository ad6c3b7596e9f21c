package detect

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/build/plan"
)

// What tells that a folder with a Procfile can run without a build, as every folder once did.

// holds reports whether a name that matches is in the folder, or up to depth folders below it. It passes over the folders that skip names.
func (f *folder) holds(pattern string, depth int, skip ...string) bool {
	return f.locate(pattern, depth, skip...) != ""
}

// locate returns the first such name, or "".
func (f *folder) locate(pattern string, depth int, skip ...string) (found string) {
	wanted := regexp.MustCompile(pattern)
	_ = fs.WalkDir(f.FS, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return nil
		} else if wanted.MatchString("/" + name) {
			found = name
			return fs.SkipAll
		} else if entry.IsDir() && (strings.Count(name, "/") >= depth || slices.Contains(skip, entry.Name())) {
			return fs.SkipDir
		}
		return nil
	})
	return found
}

// pathsIn returns the words of a command as paths within the folder.
func pathsIn(command string) (paths []string) {
	for word := range strings.FieldsSeq(command) {
		paths = append(paths, path.Clean(strings.TrimPrefix(strings.Trim(word, `"'`), appDir+"/")))
	}
	return paths
}

func (f *folder) isCompiled(name string) bool { return string(f.head(name, 4)) == "\x7fELF" }

// holdsPythonPackages leaves out an environment that the command plainly does not use: it is the developer's own.
func (f *folder) holdsPythonPackages(given Given) bool {
	const installed = `\.dist-info$`
	if f.holds(installed, 5, ".git", "node_modules", ".venv", "venv", "env", ".tox", ".nox") {
		return true
	}
	said := given.Web + "\n" + given.Variables
	for _, name := range pathsIn(given.Web) {
		said += f.code(name)
	}
	return slices.ContainsFunc([]string{".venv", "venv", "env"}, func(dir string) bool {
		return f.first(dir+"/pyvenv.cfg") != "" && matches(`(^|[^\w.])`+regexp.QuoteMeta(dir)+`/(bin|lib)\b`, said)
	})
}

// startsBundle reports whether the command runs a bundler's output, which imports neither a listed package nor a file.
func (f *folder) startsBundle(p packageJSON, web string) bool {
	const mostBytes = 64 << 20
	return slices.ContainsFunc(pathsIn(web), func(name string) bool {
		if !matches(`^(dist|build|out)/.*\.[cm]?js$|bundle[^/]*\.[cm]?js$`, name) || f.first(name) == "" {
			return false
		}
		imports := regexp.MustCompile(`(?:\brequire\(|\bimport\(?|\bfrom)\s*["']((?:@[^/"']+/)?[^/"']+)`).FindAllSubmatch(f.head(name, mostBytes), -1)
		return !slices.ContainsFunc(imports, func(match [][]byte) bool { return match[1][0] == '.' || p.uses(string(match[1])) })
	})
}

// TrialExclude leaves out all that App.Trial does not read.
var TrialExclude = []string{"/*", "!/Gemfile", "!/Gemfile.lock", "!/.ruby-version"}

// trialFor returns a plan that succeeds if the node's own runtime has the version and all the packages that the folder lists.
func (f *folder) trialFor(l language, given Given) plan.Plan {
	check := l.nodeHas(f, given)
	if check == "" {
		return plan.Plan{}
	}
	asked := l.asks(f)
	check = "test ! -e " + asked.Folder() + "/bin && " + check
	if program := programOf(given.Web); matches(`^[\w.-]+$`, program) && program != "cd" {
		check = "command -v " + program + " && " + check
	}
	return plan.Plan{Runtimes: []plan.Runtime{asked}, Steps: []plan.Step{{Title: "Look for the node's own packages", Command: check}}}
}

// hasRequirements needs no pip, which a node that never builds may lack.
const hasRequirements = `import importlib.metadata as m, re, sys
numbers = lambda v: [int(n) for n in re.findall(r"\d+", re.sub(r"(\.0)+$", "", v))]
for line in sys.argv[1:]:
    has = numbers(m.version(re.split("[<>=]", line)[0]))
    for sign, v in re.findall(r"([<>=]+)([\d.]+)", line):
        if not {"==": has == numbers(v), ">=": has >= numbers(v), "<": has < numbers(v)}[sign]: sys.exit(1)`

// nodeHasRequirements knows only lists of names with plain bounds. A lock file asks for an install.
func nodeHasRequirements(f *folder, _ Given) string {
	if f.first("requirements.txt") == "" || f.first("uv.lock", "poetry.lock", "Pipfile.lock") != "" {
		return ""
	}
	command := "python3 -c " + Quoted(hasRequirements)
	for line := range strings.Lines(f.scan("requirements.txt")) {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.Join(strings.Fields(line), ""); matches(`^\w[\w.-]*(,?(==|>=|<)\d+(\.\d+)*)*$`, line) {
			command += " " + Quoted(line)
		} else if line != "" {
			return ""
		}
	}
	return command
}
