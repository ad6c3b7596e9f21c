package detect

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/build/plan"
)

var python = language{
	name: "python", markers: []string{"requirements.txt", "pyproject.toml", "Pipfile"}, sample: "gunicorn app:app",
	starts: regexp.MustCompile(`^(python[\d.]*|gunicorn|uvicorn|daphne|hypercorn|granian|waitress-serve|flask|fastapi|streamlit)$`),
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
	return firstAsk(plan.Runtime{Name: "python", Prefer: "<=3.14"}, f.versionFile(".python-version"), f.versionFile("runtime.txt"), f.toolVersion("python"),
		ask{"Pipfile", find(`(?m)^python_(?:full_)?version\s*=\s*["']([^"']+)`, f.scan("Pipfile"))}, ask{"pyproject.toml", asRange(declared)})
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
	startPython(f, &found, given)
	return found
}

// startPython knows Django, and the frameworks whose app is an object in one of the usual files.
func startPython(f *folder, found *App, given Given) {
	packages := strings.ToLower(f.scan(f.glob("*requirements*.txt", "requirements/*", "pyproject.toml", "Pipfile")...))
	serve := func(framework, server, arguments string) {
		if found.Summary = framework + " on " + found.Summary; given.Web != "" {
			return
		}
		found.Web = server + " " + arguments
		found.Plan.Steps = append(found.Plan.Steps, plan.Step{Title: "Get a server", Command: fmt.Sprintf("test -x %s/bin/%s || pip install -q %[2]s", venvFolder, server)})
	}
	const gunicornFlags = "--bind 0.0.0.0:$PORT --threads 4 "
	if manage := f.glob("manage.py", "[^.]*/manage.py"); len(manage) > 0 && strings.Contains(f.scan(manage[0]), "django") {
		dir := path.Dir(manage[0])
		settings := f.scan(f.glob(path.Join(dir, "*/settings*.py"), path.Join(dir, "*/settings/*.py"))...)
		if module := cmp.Or(find(`WSGI_APPLICATION\s*=\s*["']([\w.]+)\.application`, settings), moduleOf(dir, f.glob(path.Join(dir, "*/wsgi.py")))); module != "" {
			serve("Django", "gunicorn", gunicornFlags+"--chdir "+quoted(dir)+" "+quoted(module))
		}
		if media := find(`(?m)^MEDIA_ROOT\s*=\s*(?:BASE_DIR\s*/|os\.path\.join\(BASE_DIR,)\s*["'](\w[\w/-]*)["']\)?\s*$`, settings); media != "" {
			found.Persist = []string{path.Join(dir, media)}
		}
		run := "python " + quoted(manage[0])
		if matches(`(?m)^\s*STATIC_ROOT\s*=`, settings) {
			found.Plan.Steps = append(found.Plan.Steps, plan.Step{Title: buildTitle, Command: run + " collectstatic --noinput"})
		}
		if matches(`DATABASE_URL|dj_database_url|env\.db`, settings) && !strings.Contains(settings, "backends.sqlite3") {
			found.Release = run + " migrate --noinput"
		}
		return
	}
	files := f.glob("main.py", "app.py", "server.py", "wsgi.py", "asgi.py", "application.py", "run.py", "streamlit_app.py", "[^.]*/main.py", "[^.]*/app.py", "src/*/main.py", "src/*/app.py", "[^.]*/__init__.py", "*.py")
	for _, file := range files {
		source, module := f.scan(file), quoted(moduleOf(".", []string{file}))
		if matches(`^(tests?|venv|docs|examples?)/`, file) {
			continue
		} else if object := find(`(?m)^(\w+)\s*(?::\s*[\w.]+\s*)?=\s*(?:\w+\.)?(?:FastAPI|Starlette|Quart|Litestar)\(`, source); object != "" {
			serve("ASGI", "uvicorn", "--host 0.0.0.0 --port $PORT "+module+":"+object)
		} else if object := find(`(?m)^(\w+)\s*(?::\s*[\w.]+\s*)?=\s*(?:\w+\.)?(?:Flask|Bottle|create_app)\(`, source); object != "" && !strings.Contains(packages, "fastapi") {
			serve("WSGI", "gunicorn", gunicornFlags+module+":"+object)
		} else if matches(`(?m)^def create_app\(`, source) && strings.Contains(source, "Flask(") {
			serve("WSGI", "gunicorn", gunicornFlags+quoted(moduleOf(".", []string{file})+":create_app()"))
		} else if matches(`(?m)^import streamlit`, source) {
			serve("Streamlit", "streamlit", "run "+quoted(file)+" --server.port $PORT --server.headless true")
		} else {
			continue
		}
		return
	}
	if script := f.first("main.py", "app.py", "server.py"); script != "" {
		found.Web = "python " + script
	} else if scripts := slices.Collect(maps.Keys(readPyproject(f).Project.Scripts)); len(scripts) == 1 && f.first("package.json", "go.mod") == "" {
		found.Web = quoted(scripts[0])
	}
}

// moduleOf names the first of the files as Python imports it from dir, or returns "".
func moduleOf(dir string, files []string) string {
	if len(files) == 0 {
		return ""
	}
	name := strings.TrimSuffix(strings.TrimSuffix(strings.TrimPrefix(files[0], dir+"/"), ".py"), "/__init__")
	return strings.ReplaceAll(name, "/", ".")
}
