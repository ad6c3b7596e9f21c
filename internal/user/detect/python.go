package detect

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/build/plan"
)

var python = language{
	name: "python", markers: []string{"requirements.txt", "pyproject.toml", "Pipfile"}, sample: "gunicorn app:app",
	starts: regexp.MustCompile(`^(python[\d.]*|gunicorn|uvicorn|daphne|hypercorn|granian|waitress-serve|flask|fastapi|streamlit|celery|rq)$`),
	asks:   asksForPython, plan: planPython, nodeHas: nodeHasRequirements,
	bringsPackages: func(f *folder, given Given) bool {
		needsNone := f.first("pyproject.toml", "Pipfile") == "" && !matches(`(?m)^\s*[^#\s]`, f.scan("requirements.txt")) && asksForPython(f).Want == ""
		program := pathsIn(programOf(given.Web) + " .")[0]
		usesOwnEnvironment := f.first(path.Dir(path.Dir(program))+"/pyvenv.cfg") != "" || strings.Contains(given.Web, "/activate")
		return needsNone || usesOwnEnvironment || f.holdsPythonPackages(given)
	},
}

type pyproject struct {
	Project struct {
		Name           string
		Scripts        map[string]any
		RequiresPython string `toml:"requires-python"`
	}
	Tool struct {
		Poetry *struct{ Dependencies map[string]any }
	}
}

func readPyproject(f *folder) (p pyproject) {
	f.toml("pyproject.toml", &p)
	return p
}

func asksForPython(f *folder) plan.Runtime {
	project := readPyproject(f)
	declared := project.Project.RequiresPython
	if poetry := project.Tool.Poetry; poetry != nil {
		declared = cmp.Or(declared, textIn(poetry.Dependencies, "python"))
	}
	inPipfile := func(key string) ask {
		return ask{"Pipfile", find(`(?m)^\s*`+key+`\s*=\s*["']([^"']+)`, f.scan("Pipfile"))}
	}
	return firstAsk(plan.Runtime{Name: "python", Prefer: "<=3.14"}, f.versionFile(".python-version"), f.versionFile("runtime.txt"), f.toolVersion("python"),
		inPipfile("python_full_version"), inPipfile("python_version"), ask{"pyproject.toml", asRange(declared)})
}

const (
	venvFolder = plan.OwnFolder + "/venv"
	venvDir    = appDir + "/" + venvFolder
	// installerDir has uv or Poetry, apart from the app's packages and in no release.
	installerDir = cache + "/installer"
)

func planPython(f *folder, given Given) App {
	found := App{Exclude: []string{"/.venv", "/venv", "__pycache__"}, Env: map[string]string{"PYTHONUNBUFFERED": "1", "VIRTUAL_ENV": venvDir}}
	found.Plan = plan.Plan{
		Path:  []string{venvDir + "/bin", ownDir + "/python/bin"},
		Env:   map[string]string{"PIP_DISABLE_PIP_VERSION_CHECK": "1", "PIP_PROGRESS_BAR": "off"},
		Steps: []plan.Step{{Title: "Make an environment", Command: "python3 -m venv " + venvFolder}},
	}
	p, project := &found.Plan, readPyproject(f)
	with := func(tool, arguments, lock, relock string) {
		found.Summary = "Python with " + tool
		p.Steps = append(p.Steps,
			plan.Step{Title: "Get " + tool, Command: fmt.Sprintf("python3 -m venv --clear %[1]s && %[1]s/bin/pip install -q %s", installerDir, tool)},
			plan.Step{Title: installTitle, Command: installerDir + "/bin/" + tool + " " + arguments, Advice: fmt.Sprintf("if %s is broken or out of date, run `%s` and commit it", lock, relock)})
	}
	switch hasRequirements := f.first("requirements.txt") != ""; {
	case f.first("uv.lock") != "":
		with("uv", "sync --locked --no-dev --inexact", "uv.lock", "uv lock")
		p.Steps[len(p.Steps)-2].Command += " && " + installerDir + "/bin/uv cache prune -q" // or the files of each wheel that was built pile up
		p.Env = merged(p.Env, map[string]string{"UV_PROJECT_ENVIRONMENT": venvDir, "UV_PYTHON": venvDir + "/bin/python", "UV_PYTHON_DOWNLOADS": "never", "UV_COMPILE_BYTECODE": "1", "UV_LINK_MODE": "copy"})
	case f.first("poetry.lock") != "" || project.Tool.Poetry != nil && !hasRequirements:
		arguments := "install --only main --no-interaction --compile"
		if len(f.glob("src/*/__init__.py")) == 0 { // the app's folder is on Python's path anyway
			arguments += " --no-root"
		}
		with("poetry", arguments, "poetry.lock", "poetry lock")
	case f.first("Pipfile.lock") != "" || f.first("Pipfile") != "" && !hasRequirements:
		with("pipenv", "install --deploy", "Pipfile.lock", "pipenv lock")
	case hasRequirements:
		found.Summary = "Python with pip"
		p.Steps = append(p.Steps, plan.Step{Title: installTitle, Command: "pip install -r requirements.txt", Advice: "check requirements.txt"})
	default:
		found.Summary = "Python with pip"
		if project.Project.Name != "" {
			p.Steps = append(p.Steps, plan.Step{Title: installTitle, Command: "pip install .", Advice: "check pyproject.toml"})
		}
	}
	if namesAsyncpg(pythonPackages(f)) {
		found.Env[app.PlainDatabaseURL] = "1"
	}
	startPython(f, &found, given)
	return found
}

// pythonPackages returns the project's lists of packages, in lower case.
func pythonPackages(f *folder) string {
	return strings.ToLower(f.code(f.glob("*requirements*.txt", "requirements/*", "pyproject.toml", "Pipfile")...))
}

func namesAsyncpg(text string) bool { return matches(`asyncpg\b`, text) }

// mayUseAsyncpg is for a folder that is not built, and so need not list its packages.
func (f *folder) mayUseAsyncpg() bool {
	return namesAsyncpg(pythonPackages(f)) || len(f.glob("asyncpg", "*/asyncpg", "*/lib/*/site-packages/asyncpg")) > 0 ||
		slices.ContainsFunc(f.glob("*.py", "*/*.py", "*/*/*.py", "*/*/*/*.py"), func(name string) bool { return strings.Contains(f.scan(name), "asyncpg") && namesAsyncpg(f.code(name)) })
}
