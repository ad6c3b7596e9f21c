package detect

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/Masterminds/semver/v3"

	"tidewell/internal/build/plan"
)

// pnpmFor returns the version to install. Of an open range that is the line which wrote the lock file, or else the nearest: the newest may not read it.
func pnpmFor(asked, usual string) string {
	if !matches(`^>|^\*$`, asked) {
		return cmp.Or(asked, usual)
	}
	line, _ := strconv.ParseUint(usual, 10, 64)
	for distance := range line {
		for _, near := range []uint64{line + distance, line - distance} {
			if plan.Includes(asked, semver.New(near, 999, 999, "", "")) {
				return strconv.FormatUint(near, 10)
			}
		}
	}
	return asked
}

// nodeNeededBy has the engines of the managers' lines that do not run on every Node that a node may have.
var nodeNeededBy = map[string]string{"pnpm@11": ">=22.13"}

// withManagersNeed narrows the versions of Node to those that the package manager runs on.
func withManagersNeed(f *folder, r plan.Runtime) plan.Runtime {
	m := managerOf(f, readPackage(f))
	line := find(`(?:@|\|\|)[^\d|@]*(\d+)[^|@]*$`, m.tool) // of several, npm takes the last
	need := nodeNeededBy[m.name+"@"+line]
	if need == "" {
		return r
	}
	if who := m.name + " " + line; r.Want == "" {
		r.Want, r.AskedIn = need, who
	} else {
		r.Want, r.AskedIn = strings.ReplaceAll(r.Want, "||", ", "+need+" ||")+", "+need, r.AskedIn+" with "+who
	}
	return r
}

// browserEnv keeps in the release the browsers that a build downloads. They would go to its home, which ends with each step.
// An app that downloads one as it runs keeps the usual place, which it can write to.
func browserEnv(f *folder, given Given) map[string]string {
	env, p := map[string]string{}, readPackage(&folder{FS: f.FS}) // beside Python, a broken one decides nothing
	start := given.Web + "\n" + p.script("prestart") + "\n" + p.script("start")
	isLocked := matches(`(?m)(^\s*["'/]?|node_modules/)puppeteer[@"]`, f.scan("package-lock.json", "pnpm-lock.yaml", "yarn.lock"))
	hasOwnPlace := len(f.glob(".puppeteerrc*", "puppeteer.config.*", ".config/puppeteer*")) > 0
	if (p.uses("puppeteer") || isLocked) && !hasOwnPlace && !strings.Contains(start, "browsers install") {
		env["PUPPETEER_CACHE_DIR"] = ownDir + "/puppeteer"
	}
	steps := given.Build + "\n" + p.script("postinstall") + "\n" + p.script(p.buildScript())
	if strings.Contains(steps, "playwright install") && !strings.Contains(start, "playwright install") {
		env["PLAYWRIGHT_BROWSERS_PATH"] = ownDir + "/playwright"
	}
	return env
}

// bunNotice is for an app whose scripts need Bun, which is no runtime that a build provides.
func bunNotice(p packageJSON) []string {
	runsBun := matches(`(^|[\s&;|(])bunx?\s`, p.script("start")+"\n"+p.script(p.buildScript()))
	if p.uses("bun") || !runsBun {
		return nil
	}
	return []string{"The scripts run Bun, and a build provides only Node. Unless the cluster's nodes have it, add it as a package: `npm install bun`."}
}
